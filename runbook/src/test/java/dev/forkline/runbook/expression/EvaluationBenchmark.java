package dev.forkline.runbook.expression;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.cel.runtime.CelEvaluationException;
import dev.cel.runtime.CelRuntime;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Scope;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Times evaluation on one thread, beside CEL given whole outputs. Run its main; it is not a test.
 */
public final class EvaluationBenchmark {
  private static final String CONDITION = "steps.a.hits > 100 && steps.a.series[0].service != 'db'";
  private static final int ROUNDS = 15;
  private static final long ROUND_NANOS = 200_000_000;

  /** Written so that the compiler cannot drop the work. */
  static volatile @Nullable Object sink;

  private EvaluationBenchmark() {}

  public static void main(String[] args) {
    Runbook runbook =
        Fixtures.runbook(
            """
        steps:
          - {id: a, tool: logs}
          - {id: paths, tool: logs, args: {service: "${{ steps.a.culprit }}", query: "app=${{ input.service }} error"}}
          - {id: guarded, tool: logs, if: "%s", args: {service: "${{ steps.a.culprit }}"}}
        """
                .formatted(CONDITION));
    String series =
        Collections.nCopies(100, "{'service':'cart','value':[1800000000.5,'0.25']}").toString();
    Json output =
        Fixtures.json(
            "{'hits':120,'culprit':'cart','series':"
                + series
                + ",'text':'"
                + "x".repeat(11_000)
                + "'}");
    List<Step> steps = runbook.steps();
    Scope scope =
        runbook
            .firstScope("w", 0, Fixtures.json("{'service':'checkout'}"))
            .with(0, steps.getFirst().view(output));

    time("Json.parse of " + output.size() + " bytes", () -> Json.parse(output.bytes()));
    time("whole tree", output::tree);
    time("view", () -> steps.getFirst().view(output));
    time("step with two path arguments", () -> steps.get(1).evaluate(scope));
    time("step with a condition", () -> steps.get(2).evaluate(scope));
    time("the condition alone", () -> steps.get(2).skipped(scope));

    CelRuntime.Program plain = Language.plan(Language.check(CONDITION), Dialect.REVISED);
    JsonNode tree = output.tree();
    Object converted = Values.toCel(tree);
    Object convertedView = Values.toCel(requireNonNull(scope.view(0)));
    time("plain CEL, converting the tree each time", () -> run(plain, Values.toCel(tree)));
    time("plain CEL, tree converted beforehand", () -> run(plain, converted));
    time("plain CEL, view converted beforehand", () -> run(plain, convertedView));
  }

  private static Object run(CelRuntime.Program program, Object output) {
    try {
      return program.eval(Map.of("steps", Map.of("a", output)));
    } catch (CelEvaluationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void time(String name, Supplier<@Nullable Object> work) {
    double[] micros = new double[ROUNDS];
    for (int round = 0; round < ROUNDS; round++) {
      long start = System.nanoTime();
      long count = 0;
      for (; System.nanoTime() - start < ROUND_NANOS; count++) {
        sink = work.get();
      }
      micros[round] = ROUND_NANOS / 1e3 / count;
    }
    Arrays.sort(micros);
    System.out.printf("%-45s %8.2f us%n", name, micros[ROUNDS / 2]);
  }
}
