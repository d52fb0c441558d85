package dev.forkline.runbook.scope;

import static dev.forkline.runbook.Fixtures.runbook;
import static dev.forkline.runbook.Fixtures.scope;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a planner is told that each step asks of the earlier ones. */
class UsesTest {

  private static Runbook guardedBy(String condition) {
    return runbook(
        "steps: [{id: a, tool: logs}, {id: b, tool: logs, if: "
            + TextNode.valueOf(condition)
            + "}]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steps.a.line.matches(r'error \\d+')",
        "steps.a.line.contains('\"level\"')",
        "steps.a.line.split('\\n').size() > 1",
        "steps.a.line.contains('a\\\\b')",
        "[steps.a.line].exists(l, l.contains('\"'))",
        "cel.bind(l, steps.a.line, bytes(l) != b'\\xff\"')",
        "!has((steps.a.m.x + [])[0].y)"
      })
  void aTestIsAskedAsItWasWritten(String condition) {
    Runbook runbook = guardedBy(condition);
    var reply = Json.parse("{\"line\":\"error 42\\n\\\"level\\\" a\\\\b\",\"m\":{\"x\":[{}]}}");
    Scope scope = scope(runbook, "{}").with(0, runbook.steps().getFirst().view(reply));

    assertThat(runbook.steps().get(1).uses())
        .singleElement()
        .extracting(use -> use.answer(scope, requireNonNull(scope.view(use.step()))))
        .isEqualTo(BooleanNode.TRUE);
  }

  @Test
  void aComputedIdAsksOnlyTheStepsThatMayStillBeGuessed() {
    String steps =
        IntStream.range(0, 100)
            .mapToObj(
                "- {id: s%d, tool: logs, args: {n: '${{ steps[input.a].n + steps[input.b].n }}'}}\n"
                    ::formatted)
            .collect(joining());

    assertThat(runbook("steps:\n" + steps).steps().getLast().uses())
        .extracting(Use::step)
        .containsExactlyElementsOf(IntStream.range(99 - Use.REACH, 99).boxed().toList());
  }
}
