package dev.forkline.runbook.expression;

import dev.cel.common.values.NullValue;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Which values are the same, in each {@link Dialect}. */
enum Equality {
  /** An optional equals only an optional. */
  ORIGINAL,
  /** Beside a plain value, an optional stands for what it holds, or for null if it is empty. */
  REVISED;

  boolean equal(Object a, Object b) {
    return equal(a, b, false);
  }

  /** The same, if a text were equal to the number that it spells. */
  boolean equalAsNumbers(Object a, Object b) {
    return equal(a, b, true);
  }

  private boolean equal(Object a, Object b, boolean asNumbers) {
    if (this == REVISED && (a instanceof Optional) != (b instanceof Optional)) {
      return equal(plain(a), plain(b), asNumbers);
    }
    if (a instanceof NullValue || b instanceof NullValue) {
      return a.equals(b);
    }
    Masked.refuse(a);
    Masked.refuse(b);
    if (asNumbers && DecimalTexts.spellsNumber(a, b)) {
      return true;
    }
    if (isNumeric(a) && isNumeric(b)) {
      return Comparisons.ordered("==", a, b, order -> order == 0);
    }
    return switch (a) {
      case Collection<?> items ->
          b instanceof Collection<?> others && equalItems(items, others, asNumbers);
      case Map<?, ?> map -> b instanceof Map<?, ?> other && equalMembers(map, other, asNumbers);
      case Optional<?> maybe when maybe.isPresent() ->
          b instanceof Optional<?> other
              && other.isPresent()
              && equal(maybe.get(), other.get(), asNumbers);
      default -> a.equals(b);
    };
  }

  private static boolean isNumeric(Object value) {
    return Numbers.isNumber(value) || value instanceof Quotient;
  }

  private Object plain(Object value) {
    if (this == REVISED && value instanceof Optional<?> maybe) {
      return maybe.isPresent() ? plain(maybe.get()) : NullValue.NULL_VALUE;
    }
    return value;
  }

  private boolean equalItems(Collection<?> items, Collection<?> others, boolean asNumbers) {
    Iterator<?> other = others.iterator();
    return items.size() == others.size()
        && items.stream().allMatch(item -> equal(item, other.next(), asNumbers));
  }

  private boolean equalMembers(Map<?, ?> map, Map<?, ?> other, boolean asNumbers) {
    return map.size() == other.size()
        && map.entrySet().stream()
            .allMatch(
                member ->
                    Selections.member(other, member.getKey())
                        .filter(value -> equal(member.getValue(), value, asNumbers))
                        .isPresent());
  }

  boolean contains(Object container, Object value) {
    return switch (Masked.refuse(plain(container))) {
      case Map<?, ?> map ->
          !Values.isNotGiven(map, plain(value)) && Selections.member(map, plain(value)).isPresent();
      // An item that is equal settles it, whatever the masked ones are.
      case Collection<?> items ->
          items.stream().anyMatch(item -> !(item instanceof Masked) && equal(item, value))
              || items.stream().anyMatch(item -> item instanceof Masked && equal(item, value));
      default -> throw Functions.misfit("in");
    };
  }

  /** Whether a container that lacks the value has it, if a text is the number that it spells. */
  boolean containsAsNumber(Object container, Object value) {
    return plain(container) instanceof Map<?, ?> map
        ? map.keySet().stream().anyMatch(key -> DecimalTexts.spellsNumber(key, plain(value)))
        : ((Collection<?>) plain(container)).stream().anyMatch(item -> equalAsNumbers(item, value));
  }

  List<?> distinct(Collection<?> items) {
    var seen = new HashSet<Object>();
    return items.stream().filter(item -> seen.add(identity(item))).toList();
  }

  private Object identity(Object value) {
    return switch (plain(value)) {
      case Collection<?> items -> items.stream().map(this::identity).toList();
      case Map<?, ?> map -> {
        var members = new HashMap<Object, Object>();
        map.forEach((key, member) -> members.put(identity(key), identity(member)));
        yield members;
      }
      case Optional<?> maybe -> maybe.map(this::identity);
      case Object other -> Numbers.isNumber(other) ? Numbers.identity(other) : other;
    };
  }
}
