package dev.forkline.runbook.expression;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/**
 * A string or key from which a secret was taken out, as CEL sees it. It can be moved about inside
 * lists and objects, but nothing can be worked out from it.
 */
record Masked(String text) {
  static final String WHY =
      "in which a worker masked a secret that the tool's reply held, so its true value is not known";

  static ExpressionException refusal() {
    return new ExpressionException("it reads a value " + WHY);
  }

  /** The value, unless it is itself masked. */
  static Object refuse(Object value) {
    if (value instanceof Masked) {
      throw refusal();
    }
    return value;
  }

  /** Throws if any part of the value is masked. */
  static void refuseWithin(Object value) {
    switch (refuse(value)) {
      case Collection<?> items -> items.forEach(Masked::refuseWithin);
      case Map<?, ?> map -> {
        refuseWithin(map.keySet());
        refuseWithin(map.values());
      }
      case Optional<?> optional -> optional.ifPresent(Masked::refuseWithin);
      default -> {}
    }
  }
}
