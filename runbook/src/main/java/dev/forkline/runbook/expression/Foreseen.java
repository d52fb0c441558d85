package dev.forkline.runbook.expression;

import java.util.EnumSet;
import java.util.Set;

/** What can be told of a part of an expression while some of its values are yet to come. */
sealed interface Foreseen {
  static Foreseen anything() {
    return new Open(EnumSet.allOf(ValueKind.class), false);
  }

  /** Whether it rests on the value that is on trial. */
  boolean isTried();

  /** Every kind that it may turn out to be, and perhaps more. */
  Set<ValueKind> kinds();

  record Known(Object value, boolean isTried) implements Foreseen {
    @Override
    public Set<ValueKind> kinds() {
      Set<ValueKind> kinds = EnumSet.allOf(ValueKind.class);
      kinds.removeIf(kind -> !kind.includes(value));
      return kinds.isEmpty() ? anything().kinds() : kinds;
    }
  }

  record Open(Set<ValueKind> kinds, boolean isTried) implements Foreseen {}

  record Doomed(String cause) implements Foreseen {
    @Override
    public boolean isTried() {
      return true;
    }

    @Override
    public Set<ValueKind> kinds() {
      return EnumSet.noneOf(ValueKind.class);
    }
  }

  /** A failure in which the value on trial has no part is passed over. */
  static Foreseen failing(String cause, boolean isTried) {
    return isTried ? new Doomed(cause) : anything();
  }
}
