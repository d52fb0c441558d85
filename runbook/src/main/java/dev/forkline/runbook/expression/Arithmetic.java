package dev.forkline.runbook.expression;

import static dev.cel.common.types.SimpleType.DOUBLE;
import static dev.cel.common.types.SimpleType.INT;

import dev.cel.common.CelFunctionDecl;
import dev.cel.common.CelOverloadDecl;
import dev.cel.runtime.CelFunctionBinding;
import dev.cel.runtime.CelFunctionOverload;
import dev.cel.runtime.CelRuntimeBuilder;
import dev.cel.runtime.CelStandardFunctions;
import dev.cel.runtime.standard.AddOperator.AddOverload;
import dev.cel.runtime.standard.SubtractOperator.SubtractOverload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The operators' overloads that Forkline adds or mends.
 *
 * <p>Many tools write the fraction 2.0 as 2. In plain CEL, {@code ratio * 100.0} would then fail on
 * just the day when the ratio is whole.
 */
final class Arithmetic {
  private record Mixed(String operator, CelFunctionOverload.Binary<Double, Double> body) {
    String intFirst() {
      return operator + "int_double";
    }

    String intSecond() {
      return operator + "double_int";
    }
  }

  private static final List<Mixed> MIXED =
      List.of(
          new Mixed("_+_", (a, b) -> a + b),
          new Mixed("_-_", (a, b) -> a - b),
          new Mixed("_*_", (a, b) -> a * b),
          new Mixed("_/_", (a, b) -> a / b));

  /** The library refuses a sum of durations that is below zero and has a fraction of a second. */
  private static final Set<Object> MENDED =
      Set.of(AddOverload.ADD_DURATION_DURATION, SubtractOverload.SUBTRACT_DURATION_DURATION);

  private static final Map<String, CelFunctionBinding> OF_DURATIONS =
      Map.of(
          "_+_",
              CelFunctionBinding.from(
                  "add_duration_duration",
                  Duration.class,
                  Duration.class,
                  (a, b) -> inRange(a.plus(b))),
          "_-_",
              CelFunctionBinding.from(
                  "subtract_duration_duration",
                  Duration.class,
                  Duration.class,
                  (a, b) -> inRange(a.minus(b))));

  /** CEL's limit: ten thousand years. */
  private static final long MAX_DURATION_SECONDS = 315_576_000_000L;

  private Arithmetic() {}

  static List<CelFunctionDecl> declarations() {
    return MIXED.stream()
        .map(
            each ->
                CelFunctionDecl.newFunctionDeclaration(
                    each.operator(),
                    CelOverloadDecl.newGlobalOverload(each.intFirst(), DOUBLE, INT, DOUBLE),
                    CelOverloadDecl.newGlobalOverload(each.intSecond(), DOUBLE, DOUBLE, INT)))
        .toList();
  }

  static void bind(CelRuntimeBuilder runtime, Dialect dialect) {
    boolean mends = dialect != Dialect.ORIGINAL;
    if (mends) {
      runtime.setStandardFunctions(
          CelStandardFunctions.newBuilder()
              .filterFunctions((_, overload) -> !MENDED.contains(overload))
              .build());
    }
    for (Mixed each : MIXED) {
      CelFunctionOverload.Binary<Double, Double> body = each.body();
      var overloads = new ArrayList<CelFunctionBinding>();
      overloads.add(
          CelFunctionBinding.from(
              each.intFirst(), Long.class, Double.class, (a, b) -> body.apply(a.doubleValue(), b)));
      overloads.add(
          CelFunctionBinding.from(
              each.intSecond(),
              Double.class,
              Long.class,
              (a, b) -> body.apply(a, b.doubleValue())));
      overloads.addAll(Quotient.overloadsOf(each.operator()));
      if (mends && OF_DURATIONS.containsKey(each.operator())) {
        overloads.add(OF_DURATIONS.get(each.operator()));
      }
      runtime.addFunctionBindings(CelFunctionBinding.fromOverloads(each.operator(), overloads));
    }
  }

  private static Duration inRange(Duration duration) {
    if (duration.abs().toSeconds() > MAX_DURATION_SECONDS) {
      throw new ExpressionException("the duration is longer than 10,000 years");
    }
    return duration;
  }
}
