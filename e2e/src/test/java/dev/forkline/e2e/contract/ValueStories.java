package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions, and values on their way from an input to a tool and back. */
abstract class ValueStories extends Story {
  private static final String INPUT =
      """
      input: {n: 7, s: '7', f: 0.5, whole: 2.0, yes: true, nothing: null, list: [1, 'a'],
              map: {k: 1}, most: 9223372036854775807, least: -9223372036854775808,
              odd: 9007199254740993, text: 'é "q" \\\\ \\n 😀 ${{ input.n }}'}
      """;

  @Test
  void anIncidentRunsAsItsSerialRunInEveryMode() {
    Tool logs = read().answers(ok("{hits: 12, culprit: 'cart', signature: 'timeout'}"));
    Tool page = tool("effect: 'write', deduplicates: '24h'").answers(ok("{incident: 41}"));
    String runbook =
        runbook(
            """
            steps: [
              {id: 'errors', tool: '%1$s',
               args: {service: '${{ input.service }}', filter: 'level=error'}},
              {id: 'upstream', tool: '%1$s', if: 'steps.errors.hits > 100',
               args: {service: '${{ steps.errors.culprit }}'}},
              {id: 'wake', tool: '%2$s',
               args: {reason: '${{ steps.upstream != null ? steps.upstream.signature : "unknown" }}'},
               idempotency_key: '${{ input.service }}/${{ steps.errors.signature }}',
               idempotency_window: '30m'}],
            output: {incident: '${{ steps.wake.incident }}'}
            """,
            logs, page);
    for (String mode : List.of("speculative", "parallel", "serial")) {
      JsonNode state =
          start(runbook, "input: {service: '%1$s'}, mode: '%1$s'", mode).ends("completed");
      assertAt(
          state,
          "/steps",
          """
          [{id: 'errors', status: 'completed', args: {service: '%s', filter: 'level=error'},
            output: {hits: 12, culprit: 'cart', signature: 'timeout'}},
           {id: 'upstream', status: 'skipped'},
           {id: 'wake', status: 'completed', args: {reason: 'unknown'}, output: {incident: 41}}]
          """,
          mode);
      assertAt(state, "/output", "{incident: 41}");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
          '${{ input.n }}'                            => 7
          '${{input.s}}'                              => '7'
          '${{ input.nothing }}'                      => null
          '${{ input.list }}'                         => [1, 'a']
          {deep: ['${{ input.map }}', 10.0]}          => {deep: [{k: 1}, 10.0]}
          '${{ input.n }}${{ input.n }}'              => '77'
          ' ${{ input.n }}'                           => ' 7'
          '${{ input.f }}/${{ input.yes }}/${{ input.s }}' => '0.5/true/7'
          '${{ input.most }}'                         => 9223372036854775807
          '${{ input.least }}'                        => -9223372036854775808
          '${{ input.odd + 2 }}'                      => 9007199254740995
          'id=${{ input.odd }}'                       => 'id=9007199254740993'
          9007199254740993                            => 9007199254740993
          '${{ type(input.n) == type(input.s) }}'     => false
          '${{ input.n > input.f && input.f < 1 && input.n >= 6.5 }}' => true
          '${{ input.whole == 2 && 2 == 2.0 && 1 < 1.5 }}' => true
          '${{ input.n / 2 }}'                        => 3
          '${{ {"a": {"b": input.n}} }}'              => {a: {b: 7}}
          '${{ "}}" + input.s }}'                     => '}}7'
          '${{ input.yes ? null : 1 }}'               => null
          '${{ input.yes ? "a" : 1 }}'                => 'a'
          '${{ has(input.absent) ? 1 : size(input.list) }}' => 2
          '${{ [1, 2, 3].filter(x, x > 1).map(x, x * input.n) }}' => [14, 21]
          '${{ string(input.n).matches("^[0-9]$") && "k" in input.map }}' => true
          '$ { } }} ${ x }'                           => '$ { } }} ${ x }'
          """)
  void anArgumentReachesTheToolWithItsValueAndType(String template, String expected) {
    Tool tool = read();
    String runbook =
        runbook(
            "steps: [{id: 'a', tool: '%s', args: {v: %s}}], output: {v: '${{ steps.a.v }}'}",
            tool, template);
    JsonNode state = start(runbook, INPUT).ends("completed");
    assertAt(tool.calls().getFirst().args(), "/v", expected);
    assertAt(state, "/steps/0/args/v", expected);
    assertAt(state, "/steps/0/output/v", expected);
    assertAt(state, "/output/v", expected);
  }

  @Test
  void textStaysTextEvenIfItLooksLikeAnExpression() {
    String runbook =
        runbook(
            "steps: [{id: 'a', tool: '%s', args: {v: '${{ input.text }}'}}],"
                + " output: '<${{ steps.a.v }}>'",
            read());
    JsonNode state = start(runbook, INPUT).ends("completed");
    assertThat(state.path("output").asText())
        .isEqualTo("<" + json("{" + INPUT + "}").at("/input/text").asText() + ">");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "7", "\"a\"", "[]", "false", "123456789012345678901234567890"})
  void anOutputMayBeAnyJsonValue(String body) {
    JsonNode state = call(read().answers(Reply.text(body))).ends("completed");
    assertAt(state, "/steps/0/output", body);
    assertAt(state, "/output", "null");
  }

  @Test
  void aSkippedStepIsNullAndItsArgumentsAreNeverEvaluated() {
    Tool tool = write();
    String runbook =
        runbook(
            """
            steps: [{id: 'a', tool: '%s', if: 'input.n < 0', args: {v: '${{ input.absent }}'}}],
            output: {a: '${{ steps.a }}'}
            """,
            tool);
    assertAt(start(runbook, INPUT).ends("completed"), "/output", "{a: null}");
    assertThat(tool.calls()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "args: {v: '${{ steps.a.absent }}'}",
        "args: {v: '${{ input.most + steps.a.n }}'}",
        "args: {v: '${{ input.n / (steps.a.n - 1) }}'}",
        "if: 'steps.a.n'",
        "if: 'input.s > steps.a.n'",
        "idempotency_key: '${{ steps.a.absent }}', idempotency_window: '1m'"
      })
  void anExpressionThatCannotBeEvaluatedEndsTheWorkflowAtItsStep(String fields) {
    Tool write = write();
    String runbook =
        runbook(
            "steps: [{id: 'a', tool: '%s', args: {n: 1}}, {id: 'b', tool: '%2$s', %3$s},"
                + " {id: 'c', tool: '%2$s'}]",
            read(), write, fields);
    JsonNode state = start(runbook, INPUT).ends("failed");
    assertThat(state.path("steps")).hasSize(2);
    assertAt(state, "/steps/1/status", "'failed'");
    assertThat(state.at("/steps/1/error").asText()).isNotBlank();
    assertThat(write.calls()).isEmpty();
  }

  @Test
  void anOutputThatCannotBeEvaluatedFailsTheWorkflowAndNoStep() {
    String runbook =
        runbook("steps: [{id: 'a', tool: '%s'}], output: {v: '${{ steps.a.absent }}'}", read());
    JsonNode state = start(runbook).ends("failed");
    assertThat(state.path("steps").findValuesAsText("status")).containsExactly("completed");
    assertThat(state.has("output")).isFalse();
  }

  @Test
  void aToolIsToldWhoCallsAndOnlyAWriteHasAKey() {
    Tool read = read();
    Tool write = write();
    String runbook =
        runbook(
            "steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%2$s'}, {id: 'c', tool: '%2$s'}]",
            read, write);
    Workflow workflow = start(runbook);
    workflow.ends("completed");
    start(runbook).ends("completed");
    Call call = read.calls().getFirst();
    assertThat(call.method()).isEqualTo("POST");
    assertThat(call.body()).isEqualTo("{}");
    assertThat(call.header("Content-Type")).startsWith("application/json");
    assertThat(call.workflow()).isEqualTo(workflow.id());
    assertThat(call.header("Forkline-Step")).isEqualTo("a");
    assertThat(call.headers())
        .doesNotContainKeys("Idempotency-Key", "Forkline-Speculative", "Authorization");
    assertThat(write.callsOf(workflow))
        .extracting(sent -> sent.header("Forkline-Step"))
        .containsExactly("b", "c");
    assertThat(write.calls())
        .extracting(Call::key)
        .hasSize(4)
        .doesNotHaveDuplicates()
        .doesNotContain("");
  }
}
