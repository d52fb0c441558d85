package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
}
