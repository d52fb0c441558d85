package dev.forkline.runbook.resolve;

import com.google.common.collect.Lists;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.ValueKind;
import dev.forkline.runbook.resolve.Foreseen.Known;
import dev.forkline.runbook.resolve.Foreseen.Open;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Judges a call whose operands are not all known, by making it on a sample of each kind. */
final class SampledCall {
  /** Where one of these fails on a kind's samples, it fails on the whole kind. */
  private static final Set<String> PROVED_BY_SAMPLES =
      Set.of(
          "_+_", "_-_", "_*_", "_/_", "_%_", "-_", "!_", "_<_", "_<=_", "_>_", "_>=_", "matches");

  /** The checker's types will not do, since it takes {@code x.orValue(0)} for an integer. */
  private static final Map<String, ValueKind> CONVERSIONS =
      Map.of(
          "size", ValueKind.NUMBER,
          "int", ValueKind.NUMBER,
          "double", ValueKind.NUMBER,
          "string", ValueKind.TEXT,
          "timestamp", ValueKind.TIME,
          "duration", ValueKind.DURATION);

  private static final Set<String> COMPARING_MEMBERS = Set.of("sort", "math.@max", "math.@min");

  private SampledCall() {}

  /** {@code body} throws an {@link ExpressionException} where the function fails. */
  static Foreseen of(
      String function, List<Foreseen> operands, Function<List<Object>, Object> body) {
    boolean isTried = operands.stream().anyMatch(Foreseen::isTried);
    if (operands.stream().allMatch(Known.class::isInstance)) {
      try {
        return new Known(body.apply(samples(operands).getFirst()), isTried);
      } catch (ExpressionException e) {
        return Foreseen.failing(e.getMessage(), isTried);
      }
    }
    Set<ValueKind> kinds = EnumSet.noneOf(ValueKind.class);
    if (PROVED_BY_SAMPLES.contains(function)) {
      samples(operands).forEach(sample -> kinds.addAll(kindsGiven(body, sample)));
    } else if (!isTried || mayApply(function, operands, body)) {
      ValueKind only = CONVERSIONS.get(function);
      kinds.addAll(only == null ? Foreseen.anything().kinds() : Set.of(only));
    }
    return kinds.isEmpty()
        ? Foreseen.failing(
            "'%s' fails on this value, whatever comes to stand beside it"
                .formatted(function.replaceAll("[_@]", "")),
            isTried)
        : new Open(kinds, isTried);
  }

  private static List<List<Object>> samples(List<Foreseen> operands) {
    return Lists.cartesianProduct(operands.stream().map(SampledCall::samplesOf).toList());
  }

  private static List<Object> samplesOf(Foreseen operand) {
    return operand instanceof Known known
        ? List.of(known.value())
        : operand.kinds().stream().flatMap(kind -> kind.samples().stream()).toList();
  }

  private static Set<ValueKind> kindsGiven(
      Function<List<Object>, Object> body, List<Object> sample) {
    try {
      return new Known(body.apply(sample), false).kinds();
    } catch (ExpressionException e) {
      return Set.of();
    }
  }

  private static boolean mayApply(
      String function, List<Foreseen> operands, Function<List<Object>, Object> body) {
    if (COMPARING_MEMBERS.contains(function)
        && operands.size() == 1
        && operands.getFirst().is(ValueKind.LIST)) {
      return mayCompare(operands.getFirst(), body);
    }
    return function.equals("_[_]")
        ? maySelect(operands.getFirst(), operands.getLast())
        : samples(operands).stream().anyMatch(sample -> takesKinds(body, sample));
  }

  /** Its known members must compare with each other, and with one more if it is sure of one. */
  private static boolean mayCompare(Foreseen list, Function<List<Object>, Object> body) {
    List<Foreseen> sure =
        OpenContainers.partsOf(list, ValueKind.LIST).stream()
            .filter(Foreseen.Part::isSure)
            .map(Foreseen.Part::value)
            .toList();
    var members = new ArrayList<>(sure.stream().filter(Known.class::isInstance).toList());
    sure.stream().filter(Open.class::isInstance).findFirst().ifPresent(members::add);
    return members.stream().noneMatch(Foreseen::isTried)
        || samples(members).stream().anyMatch(it -> !kindsGiven(body, List.of(it)).isEmpty());
  }

  private static boolean takesKinds(Function<List<Object>, Object> body, List<Object> sample) {
    try {
      var _ = body.apply(sample);
      return true;
    } catch (ExpressionException e) {
      return !String.valueOf(e.getMessage()).contains("' does not apply to ");
    }
  }

  private static boolean maySelect(Foreseen container, Foreseen key) {
    if (container instanceof Known(Object value, _)) {
      return value instanceof Optional
          || (value instanceof Map<?, ?> map && !map.isEmpty())
          || (value instanceof Collection<?> items && !items.isEmpty());
    }
    return container.kinds().contains(ValueKind.OPTIONAL)
        || !EnumSet.of(ValueKind.NULL, ValueKind.LIST, ValueKind.MAP).containsAll(key.kinds());
  }
}
