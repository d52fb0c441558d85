package dev.forkline.runbook.resolve;

import dev.forkline.runbook.expression.ValueKind;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What can be told of a part of an expression while some of its values are yet to come. */
sealed interface Foreseen {
  static Foreseen anything() {
    return new Open(EnumSet.allOf(ValueKind.class), false);
  }

  /** Whether it rests on the value that is on trial. */
  boolean isTried();

  /** Every kind that it may turn out to be, and perhaps more. */
  Set<ValueKind> kinds();

  default boolean is(ValueKind kind) {
    return kinds().equals(Set.of(kind));
  }

  /** The same, as chosen by the value on trial. */
  default Foreseen tried() {
    return switch (this) {
      case Known known -> new Known(known.value(), true);
      case Open open -> new Open(open.kinds(), true, open.parts());
      case Doomed _ -> this;
    };
  }

  record Known(Object value, boolean isTried) implements Foreseen {
    @Override
    public Set<ValueKind> kinds() {
      Set<ValueKind> kinds = EnumSet.allOf(ValueKind.class);
      kinds.removeIf(kind -> !kind.includes(value));
      return kinds.isEmpty() ? anything().kinds() : kinds;
    }
  }

  /**
   * A value that is not wholly known.
   *
   * @param parts all that it is made of, in order, or null if that cannot be told
   */
  record Open(Set<ValueKind> kinds, boolean isTried, @Nullable List<Part> parts)
      implements Foreseen {
    Open(Set<ValueKind> kinds, boolean isTried) {
      this(kinds, isTried, null);
    }
  }

  /**
   * A member of a list, an object or an optional, or a piece of a text.
   *
   * @param key in an object, where null stands for any
   * @param isSure false if it stands for any number of such members, or for none
   */
  record Part(@Nullable Foreseen key, Foreseen value, boolean isSure) {
    static Part of(Foreseen value) {
      return new Part(null, value, true);
    }

    static Part unknown() {
      return of(anything()).unsure();
    }

    Part under(Foreseen name) {
      return new Part(name, value, isSure);
    }

    Part unsure() {
      return new Part(key, value, false);
    }

    boolean isTried() {
      return value.isTried() || (key != null && key.isTried());
    }
  }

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
