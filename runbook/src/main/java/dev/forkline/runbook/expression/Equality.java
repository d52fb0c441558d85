package dev.forkline.runbook.expression;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.cel.common.values.CelByteString;
import dev.cel.common.values.NullValue;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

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

  /** A set sorts texts whose hashes collide, where it would compare each list with every other. */
  List<?> distinct(Collection<?> items) {
    var seen = new HashSet<String>();
    return items.stream().filter(item -> seen.add(identity(item, seen.size()))).toList();
  }

  /** Equal just for equal values. NaN equals nothing, so it is spelt with a number that is new. */
  private String identity(Object value, int fresh) {
    var text = new StringBuilder();
    spell(value, fresh, text);
    return text.toString();
  }

  private void spell(Object value, int fresh, StringBuilder text) {
    switch (plain(value)) {
      case Collection<?> items -> {
        text.append('[');
        items.forEach(item -> spell(item, fresh, text));
      }
      case Map<?, ?> map -> {
        var members = new TreeMap<String, Object>();
        map.forEach((key, member) -> members.put(identity(key, fresh), member));
        text.append('{');
        members.forEach((key, member) -> spell(member, fresh, text.append(key)));
      }
      case Optional<?> maybe -> {
        text.append('?');
        maybe.ifPresent(held -> spell(held, fresh, text));
      }
      case Object number when Numbers.isNaN(number) -> text.append('!').append(fresh);
      case Object number when Numbers.isNumber(number) ->
          text.append('#').append(Numbers.spelling(number));
      case String string -> spell("", string, text);
      case CelByteString bytes -> spell("bytes", new String(bytes.toByteArray(), ISO_8859_1), text);
      case Object other -> spell(other.getClass().getSimpleName(), other.toString(), text);
    }
    text.append(';');
  }

  private static void spell(String kind, String content, StringBuilder text) {
    text.append(kind).append('"').append(content.length()).append('"').append(content);
  }
}
