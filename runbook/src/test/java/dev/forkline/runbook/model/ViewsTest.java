package dev.forkline.runbook.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Fixtures;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.scope.Scope;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A step is validated on views, so a view that lost something could commit a wrong result. */
class ViewsTest {
  private static final List<String> KEYS = List.of("a", "b", "0");
  private static final List<String> FORMS =
      List.of(
          "P",
          "P",
          "P == null",
          "null != P",
          "P == P",
          "has(P.a)",
          "has(P.a) ? P : P",
          "size(P)",
          "'a' in P",
          "P in [1, 'a', null]",
          "P.?b.orValue(E)",
          "P[?1].hasValue()",
          "P[P]",
          "P.map(x, x.a)",
          "P.exists(steps, steps == .steps.t.a)",
          "P.filter(x, x != null && x != P)",
          "[E, E]",
          "{'k': E}.k",
          "(E) || (E)",
          "(E) ? (E) : (E)",
          "P + P",
          "P > 0.5",
          "type(P) == list",
          "dyn(P).a",
          "string(P)",
          "cel.bind(x, P, x.b)",
          "steps[input].a",
          "P.?a == null");

  @Test
  void evaluatingOnViewsEqualsEvaluatingOnWholeOutputs() {
    int values = 0;
    int trimmed = 0;
    for (int seed = 0; seed < 1_000; seed++) {
      var random = new Random(seed);
      Runbook runbook = runbook(expression(random, 2), expression(random, 0));
      for (int round = 0; runbook != null && round < 20; round++) {
        Scope views = runbook.firstScope("w", 0, Json.parse("\"s\""));
        Scope wholes = views;
        for (Step step : runbook.steps()) {
          Json output = Json.parse(value(random, 3));
          views = views.with(step.index(), step.view(output));
          wholes = wholes.with(step.index(), output.tree());
          trimmed += step.usage() == null || step.view(output).equals(output.tree()) ? 0 : 1;
        }
        assertThat(runbook.output(views)).as("seed %d", seed).isEqualTo(runbook.output(wholes));
        assertThat(notice(runbook, views)).as("seed %d", seed).isEqualTo(notice(runbook, wholes));
        values += runbook.output(views).value() == null ? 0 : 1;
      }
    }
    assertThat(values).as("evaluations that gave a value").isGreaterThan(4_000);
    assertThat(trimmed).as("views that left something out").isGreaterThan(4_000);
  }

  private static Evaluated notice(Runbook runbook, Scope scope) {
    return requireNonNull(runbook.onFailure()).args(scope, "s", "");
  }

  /** Null if the checker refuses the expressions' types. */
  private static @Nullable Runbook runbook(String output, String notice) {
    Reading reading =
        Fixtures.read(
            """
        kind: runbook
        name: r
        steps: [{id: s, tool: logs}, {id: t, tool: logs}]
        output: "${{ %s }}"
        on_failure: {tool: page, args: {x: "${{ %s }}"}}
        """
                .formatted(output, notice));
    return reading.ok() ? Runbook.of(reading.documents().getFirst().source()) : null;
  }

  private static String expression(Random random, int depth) {
    return Pattern.compile("[PE]")
        .matcher(pick(random, FORMS))
        .replaceAll(
            hole ->
                hole.group().equals("E") && depth > 0
                    ? expression(random, depth - 1)
                    : path(random));
  }

  private static String path(Random random) {
    var path = new StringBuilder(pick(random, List.of("steps.s", "steps.t", "steps['s']")));
    for (int hops = random.nextInt(3); hops > 0; hops--) {
      path.append(pick(random, List.of(".a", ".a", ".b", "['0']", "[0]", "[2]")));
    }
    return path.toString();
  }

  private static String value(Random random, int depth) {
    int kind = depth == 0 ? 0 : random.nextInt(6);
    if (kind == 0) {
      return pick(random, List.of("null", "true", "false", "0", "1", "1.5", "\"a\"", "\"\""));
    }
    if (kind == 1) {
      return IntStream.range(0, random.nextInt(5))
          .mapToObj(_ -> value(random, depth - 1))
          .toList()
          .toString();
    }
    // Keys may repeat, as they can in a real reply.
    return IntStream.range(0, random.nextInt(7))
        .mapToObj(_ -> "\"" + pick(random, KEYS) + "\":" + value(random, depth - 1))
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static String pick(Random random, List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
