package dev.forkline.runbook.expression;

import com.google.common.collect.Lists;
import dev.forkline.runbook.expression.Foreseen.Known;
import dev.forkline.runbook.expression.Foreseen.Open;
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

  private SampledCall() {}

  /** {@code body} throws an {@link ExpressionException} where the function fails. */
  static Foreseen of(
      String function, List<Foreseen> operands, Function<List<Object>, Object> body) {
    boolean isTried = operands.stream().anyMatch(Foreseen::isTried);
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
    return function.equals("_[_]")
        ? maySelect(operands.getFirst(), operands.getLast())
        : samples(operands).stream().anyMatch(sample -> takesKinds(body, sample));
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
