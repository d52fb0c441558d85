package dev.forkline.runbook.resolve;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.expression.ValueKind;
import dev.forkline.runbook.expression.Values;
import dev.forkline.runbook.resolve.Foreseen.Known;
import dev.forkline.runbook.resolve.Foreseen.Open;
import dev.forkline.runbook.resolve.Foreseen.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Follows the members of lists, objects and optionals that are partly unknown, through the
 * functions that only move them. Where a method gives null, nothing can be told but kinds.
 */
final class OpenContainers {
  /** A longer list keeps its first members, so that a loop which builds one takes linear time. */
  private static final int MAX_PARTS = 1_000;

  private OpenContainers() {}

  static Foreseen of(ValueKind kind, List<Part> parts, boolean isShapeTried) {
    return new Open(
        Set.of(kind),
        isShapeTried || parts.stream().anyMatch(Part::isTried),
        kind == ValueKind.LIST && parts.size() > MAX_PARTS
            ? joined(parts.subList(0, MAX_PARTS), List.of(Part.unknown()))
            : parts);
  }

  /** Its members, if it turns out to be of that kind. */
  static List<Part> partsOf(Foreseen whole, ValueKind kind) {
    return switch (whole) {
      case Known(Collection<?> items, boolean isTried) when kind == ValueKind.LIST ->
          items.stream().map(it -> Part.of(new Known(it, isTried))).toList();
      case Known(Optional<?> maybe, boolean isTried) when kind == ValueKind.OPTIONAL ->
          maybe.stream().map(it -> Part.of(new Known(it, isTried))).toList();
      case Known(Map<?, ?> map, boolean isTried) when kind == ValueKind.MAP ->
          map.entrySet().stream()
              .map(
                  it ->
                      Part.of(new Known(it.getValue(), isTried))
                          .under(new Known(it.getKey(), isTried)))
              .toList();
      case Open open when open.parts() != null && open.is(kind) -> open.parts();
      default -> List.of(Part.unknown());
    };
  }

  static @Nullable Foreseen call(String function, List<Foreseen> operands) {
    Foreseen first = operands.getFirst();
    Foreseen last = operands.getLast();
    return switch (function) {
      case "dyn" -> first;
      case "optional.of" -> of(ValueKind.OPTIONAL, List.of(Part.of(last)), false);
      case "_[_]" -> select(first, last);
      case "_[?_]", "_?._" -> find(first, last);
      case "_+_" -> first.is(ValueKind.LIST) || last.is(ValueKind.LIST) ? add(first, last) : null;
      case "value", "orValue" -> first.is(ValueKind.OPTIONAL) ? unwrap(operands) : null;
      default -> first.is(ValueKind.LIST) ? ofList(function, operands) : null;
    };
  }

  static Foreseen add(Foreseen head, Foreseen tail) {
    return of(
        ValueKind.LIST,
        joined(partsOf(head, ValueKind.LIST), partsOf(tail, ValueKind.LIST)),
        head.isTried() || tail.isTried());
  }

  /** A list in which each of this one's members stands any number of times. */
  static Foreseen someOf(Foreseen list) {
    return of(ValueKind.LIST, unsure(partsOf(list, ValueKind.LIST)), list.isTried());
  }

  private static @Nullable Foreseen ofList(String function, List<Foreseen> operands) {
    boolean isTried = operands.stream().anyMatch(Foreseen::isTried);
    List<Part> parts = partsOf(operands.getFirst(), ValueKind.LIST);
    if (function.equals("first") || function.equals("last")) {
      return optional(at(function.equals("first") ? parts : parts.reversed(), 0), isTried);
    }
    List<Part> moved =
        switch (function) {
          case "reverse" -> parts.reversed();
          case "slice" -> slice(parts, operands.get(1), operands.get(2));
          case "flatten" -> operands.size() == 1 ? flattened(parts) : null;
          // Every member stays, and any may come first.
          case "distinct", "sort", "@sortByAssociatedKeys" ->
              joined(unsure(parts), joined(parts, unsure(parts)));
          default -> null;
        };
    return moved == null ? null : of(ValueKind.LIST, moved, isTried);
  }

  private static List<Part> slice(List<Part> parts, Foreseen start, Foreseen end) {
    return start instanceof Known(Long from, _)
            && end instanceof Known(Long to, _)
            && from >= 0
            && from <= to
            && to <= placed(parts)
        ? parts.subList(from.intValue(), to.intValue())
        : unsure(parts);
  }

  private static List<Part> flattened(List<Part> parts) {
    var flat = new ArrayList<Part>();
    for (Part part : parts) {
      List<Part> inner =
          part.value().kinds().contains(ValueKind.LIST)
              ? partsOf(part.value(), ValueKind.LIST)
              : List.of(part);
      flat.addAll(part.isSure() ? inner : unsure(inner));
    }
    return flat;
  }

  static @Nullable Foreseen select(Foreseen container, Foreseen key) {
    if (container.is(ValueKind.OPTIONAL)) {
      return find(container, key);
    }
    List<Part> found = candidates(container, key);
    if (found == null) {
      return null;
    }
    if (found.isEmpty()) {
      return Foreseen.failing(
          "it selects a member that is not there", key.isTried() || container.isTried());
    }
    Foreseen member = anyOf(found);
    return key.isTried() ? member.tried() : member;
  }

  private static @Nullable Foreseen find(Foreseen container, Foreseen key) {
    if (container.is(ValueKind.OPTIONAL)) {
      List<Part> held = partsOf(container, ValueKind.OPTIONAL);
      return held.size() == 1 && held.getFirst().isSure() ? find(anyOf(held), key) : null;
    }
    List<Part> found = candidates(container, key);
    return found == null ? null : optional(found, key.isTried());
  }

  private static Foreseen optional(List<Part> found, boolean isTried) {
    if (found.isEmpty()) {
      return new Known(Optional.empty(), isTried);
    }
    Foreseen member = anyOf(found);
    // A member that is null may count as absent.
    boolean isSure =
        found.size() == 1 && found.getFirst().isSure() && !member.kinds().contains(ValueKind.NULL);
    return member.kinds().contains(ValueKind.OPTIONAL)
        ? new Open(Set.of(ValueKind.OPTIONAL), isTried || member.isTried())
        : of(ValueKind.OPTIONAL, List.of(new Part(null, member, isSure)), isTried);
  }

  private static @Nullable Foreseen unwrap(List<Foreseen> operands) {
    List<Part> held = partsOf(operands.getFirst(), ValueKind.OPTIONAL);
    List<Part> all =
        placed(held) > 0 ? held : joined(held, operands.stream().skip(1).map(Part::of).toList());
    return all.isEmpty() ? null : anyOf(all);
  }

  /** The members that this key may select. One is sure only if the key is sure to select it. */
  private static @Nullable List<Part> candidates(Foreseen container, Foreseen key) {
    if (container.is(ValueKind.LIST)) {
      List<Part> parts = partsOf(container, ValueKind.LIST);
      return key instanceof Known(Long index, _) && index >= 0 ? at(parts, index) : unsure(parts);
    }
    if (!container.is(ValueKind.MAP)) {
      return null;
    }
    var found = new ArrayList<Part>();
    for (Part part : partsOf(container, ValueKind.MAP)) {
      if (!(key instanceof Known(String wanted, _)
          && part.key() instanceof Known(String name, _))) {
        found.add(part.unsure());
      } else if (name.equals(wanted)) {
        found.add(part);
      }
    }
    return found;
  }

  private static List<Part> at(List<Part> parts, long index) {
    int placed = placed(parts);
    return index < placed
        ? List.of(parts.get((int) index))
        : unsure(parts.subList(placed, parts.size()));
  }

  /** How many members from the start have a known place. */
  private static int placed(List<Part> parts) {
    return (int) parts.stream().takeWhile(Part::isSure).count();
  }

  private static Foreseen anyOf(List<Part> parts) {
    return parts.stream().map(Part::value).reduce(OpenContainers::either).orElseThrow();
  }

  /** What holds whichever of the two it turns out to be. */
  static Foreseen either(Foreseen one, Foreseen other) {
    boolean isTried = one.isTried() || other.isTried();
    if (one.equals(other)) {
      return one;
    }
    for (ValueKind kind : List.of(ValueKind.LIST, ValueKind.MAP, ValueKind.OPTIONAL)) {
      if (one.is(kind) && other.is(kind)) {
        List<Part> parts = either(partsOf(one, kind), partsOf(other, kind));
        return kind == ValueKind.LIST || parts.size() <= MAX_PARTS
            ? of(kind, parts, isTried)
            : new Open(Set.of(kind), isTried);
      }
    }
    Set<ValueKind> kinds = EnumSet.noneOf(ValueKind.class);
    kinds.addAll(one.kinds());
    kinds.addAll(other.kinds());
    return new Open(kinds, isTried);
  }

  private static List<Part> either(List<Part> these, List<Part> those) {
    var parts = new ArrayList<Part>();
    IntStream.range(0, Math.min(these.size(), those.size()))
        .takeWhile(i -> these.get(i).isSure() && those.get(i).isSure())
        .takeWhile(i -> Objects.equals(these.get(i).key(), those.get(i).key()))
        .mapToObj(
            i ->
                new Part(
                    these.get(i).key(), either(these.get(i).value(), those.get(i).value()), true))
        .forEach(parts::add);
    int alike = parts.size();
    parts.addAll(unsure(these.subList(alike, these.size())));
    parts.addAll(unsure(those.subList(alike, those.size())));
    return parts;
  }

  /** As JSON, with a gap for each part that is not known. */
  static JsonNode sketch(Foreseen value, Dialect dialect, Foresight.Gaps gaps) {
    if (value instanceof Known known && !(known.value() instanceof Optional)) {
      return Values.toJson(known.value(), dialect);
    }
    if (value.is(ValueKind.TEXT)) {
      return OpenTexts.sketch(value, gaps);
    }
    List<Part> items = partsOf(value, ValueKind.LIST);
    if (placed(items) == items.size()) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(items.stream().map(it -> sketch(it.value(), dialect, gaps)).toList());
    }
    ObjectNode object = JsonNodeFactory.instance.objectNode();
    for (Part part : partsOf(value, ValueKind.MAP)) {
      if (!(part.isSure() && part.key() instanceof Known(String name, _))) {
        return gaps.whole();
      }
      object.set(name, sketch(part.value(), dialect, gaps));
    }
    return object;
  }

  private static List<Part> unsure(List<Part> parts) {
    return parts.stream().map(Part::unsure).toList();
  }

  private static List<Part> joined(List<Part> head, List<Part> tail) {
    return Stream.concat(head.stream(), tail.stream()).toList();
  }
}
