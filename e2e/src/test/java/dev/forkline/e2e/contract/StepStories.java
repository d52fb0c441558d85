package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.time.Duration;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a step can say about its own course. */
abstract class StepStories extends Story {
  private Workflow startOne(Tool tool, String fields) {
    return start(runbook("steps: [{id: 'a', tool: '%s', %s}]", tool, fields));
  }

  @Test
  void anOptionalReadHoldsAPageBackForSecondsAndNotMinutes() {
    Tool broken = read().answers(Reply.status(500));
    Tool page = write();
    long started = System.nanoTime();
    String runbook =
        runbook(
            "steps: [{id: 'a', tool: '%s', on_error: 'continue'}, {id: 'b', tool: '%s'}]",
            broken, page);

    assertAt(start(runbook).ends("completed"), "/steps/0/status", "'failed'");
    assertThat(page.calls().getFirst().since(started)).isGreaterThan(Duration.ofSeconds(14));
  }

  @Test
  void aStepsShorterTimeoutFailsItButFreesNoPlace() {
    Tool tool = tool("effect: 'read', max_concurrency: 1, timeout: '5m'").hold();
    JsonNode state = startOne(tool, "timeout: '3s', retry_for: '0s'").ends("failed");
    assertThat(state.at("/steps/0/error").asText()).contains("no reply within 3000 ms");
    tool.awaitCalls(1);

    Workflow next = call(tool);
    pause(2000);
    assertThat(tool.calls()).hasSize(1);
    tool.release();
    next.ends("completed");
  }

  @Test
  void aStepsLongerTimeoutOutlastsItsTools() {
    Tool tool = tool("effect: 'read', timeout: '200ms'").hold();
    Workflow workflow = startOne(tool, "timeout: '5m', retry_for: '0s'");
    tool.awaitCalls(1);
    pause(3000);
    tool.release();

    workflow.ends("completed");
  }

  @Test
  void aWritePastItsStepsTimeoutIsInDoubtUntilItsReply() {
    Tool tool = tool("effect: 'write', timeout: '5m'").answers(ok("'paged'")).hold();
    Workflow workflow = startOne(tool, "timeout: '3s'");
    workflow.stops("in_doubt");
    tool.release();

    assertAt(workflow.ends("completed"), "/steps/0/output", "'paged'");
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void aWriteIsRetriedForItsStepsTime() {
    startOne(write().answers(Reply.status(429)), "retry_for: '1s'").ends("failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"speculative", "parallel", "serial"})
  void oneBadItemLosesNoOtherReplyOrWrite(String mode) {
    Tool logs = read().answers(call -> refuse(call, "b"));
    Tool restart = write().answers(call -> refuse(call, "a"));
    String runbook =
        runbook(
            """
            steps: [
              {id: 'logs', tool: '%s', for_each: ['a', 'b', 'c'], on_item_error: 'continue',
               args: {pod: '${{ item }}'}},
              {id: 'restart', tool: '%s', on_item_error: 'continue',
               for_each: "steps.logs.filter(r, r.status == 'completed')",
               args: {pod: '${{ item.item }}', turn: '${{ index }}'}}],
            output: '${{ (steps.logs + steps.restart).map(r, [r.index, r.output, r.error]) }}'\
            """,
            logs, restart);

    assertAt(
        start(runbook, "input: {}, mode: '%s'", mode).ends("completed"),
        "/output",
        """
        [[0, {pod: 'a'}, null], [1, null, 'HTTP 404'], [2, {pod: 'c'}, null],
         [0, null, 'HTTP 404'], [1, {pod: 'c', turn: 1}, null]]\
        """);
    assertThat(restart.calls()).hasSize(2);
  }

  private static Reply refuse(Call call, String pod) {
    return call.args().path("pod").asText().equals(pod)
        ? Reply.status(404)
        : Reply.text(call.body());
  }

  @ParameterizedTest
  @ValueSource(strings = {"speculative", "parallel", "serial"})
  void aGuardEndsTheWorkflowHoweverOftenItWasPassedBefore(String mode) {
    Tool page = write();
    String runbook =
        runbook(
            """
            steps: [
              {id: 'look', tool: '%s', args: {hits: '${{ input.hits }}'}},
              {id: 'quiet', if: 'steps.look.hits == 0', end: 'completed', output: {paged: false}},
              {id: 'odd', if: 'steps.look.hits < 0', end: 'failed', reason: 'a negative count'},
              {id: 'more', tool: '%s'},
              {id: 'wake', tool: '%s', args: {paged: true}}],
            output: '${{ steps.wake }}'\
            """,
            read(), read(), page);
    IntFunction<Workflow> withHits =
        hits -> start(runbook, "input: {hits: %d}, mode: '%s'", hits, mode);
    for (int hits = 1; hits <= 4; hits++) {
      assertAt(withHits.apply(hits).ends("completed"), "/output", "{paged: true}");
    }

    JsonNode quiet = withHits.apply(0).ends("completed");
    assertAt(quiet, "/output", "{paged: false}");
    assertThat(quiet.path("steps")).hasSize(2);
    assertAt(withHits.apply(-1).ends("failed"), "/error", "'step odd failed: a negative count'");
    assertThat(page.calls()).hasSize(4);
  }
}
