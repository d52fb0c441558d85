package dev.forkline.runbook.expression;

import dev.cel.common.values.NullValue;
import dev.forkline.runbook.json.Masks;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Picks a member or an item of a computed value, by the rules that {@link AccessPath} has for a
 * path. Only null and an empty optional lack every part. To ask text or a number for one is an
 * error.
 */
final class Selections {
  private Selections() {}

  /** {@code container[key]}. */
  static Object require(Object container, Object key) {
    if (container instanceof Optional) {
      return find(container, key);
    }
    if (Values.isNotGiven(container, key)) {
      return NullValue.NULL_VALUE;
    }
    return find(container, key).orElseThrow(() -> miss(container, key));
  }

  /** {@code container[?key]}, {@code container.?key} and {@code has(container.key)}. */
  static Optional<?> find(Object container, Object key) {
    Masked.refuse(key);
    return switch (Masked.refuse(container)) {
      case Optional<?> maybe -> maybe.flatMap(value -> find(value, key));
      case NullValue _ -> Optional.empty();
      case Map<?, ?> map when Values.isNotGiven(map, key) -> Optional.empty();
      case Map<?, ?> map when key instanceof String || !hasTextKeys(map) -> {
        Optional<?> found = member(map, key);
        if (found.isEmpty() && !(map instanceof SortedMembers && key instanceof String)) {
          DecimalTexts.checkMiss(map.keySet(), key);
        }
        yield found;
      }
      case List<?> items when Numbers.isNumber(key) -> item(items, key);
      default -> throw miss(container, key);
    };
  }

  private static boolean hasTextKeys(Map<?, ?> map) {
    return !map.isEmpty() && map.keySet().stream().allMatch(String.class::isInstance);
  }

  static Optional<?> member(Map<?, ?> map, Object key) {
    Object found = Numbers.isNaN(Masked.refuse(key)) ? null : map.get(key);
    if (found != null || (map instanceof SortedMembers object && object.hasOnlyTextKeys())) {
      return Optional.ofNullable(found);
    }
    for (Map.Entry<?, ?> member : map.entrySet()) {
      if (member.getKey() instanceof Masked(String masked)) {
        if (key instanceof String text && Masks.mayHide(masked, text)) {
          throw Masked.refusal();
        }
      } else if (Numbers.isNumber(key) && Equality.ORIGINAL.equal(member.getKey(), key)) {
        return Optional.of(member.getValue());
      }
    }
    return Optional.empty();
  }

  private static Optional<?> item(List<?> items, Object position) {
    long index = Numbers.toInteger(position);
    if (Numbers.compare(index, position) != 0) {
      throw new ExpressionException("a list has no item " + Numbers.text(position));
    }
    return index >= 0 && index < items.size()
        ? Optional.of(items.get((int) index))
        : Optional.empty();
  }

  private static ExpressionException miss(Object container, Object key) {
    String kind =
        switch (container) {
          case Map<?, ?> _ -> "an object";
          case List<?> _ -> "a list";
          case String _ -> "a string";
          case NullValue _ -> "null";
          default -> Numbers.isNumber(container) ? "a number" : "a value of this type";
        };
    return new ExpressionException(
        kind
            + " has no "
            + (Numbers.isNumber(key) ? "item " + Numbers.text(key) : "key \"" + key + "\""));
  }
}
