package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.pause;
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
import org.junit.jupiter.params.provider.ValueSource;

/** Cancelling a workflow, and settling a doubt. */
abstract class InterveningStories extends Story {
  private Workflow both(Tool first, Tool second) {
    return start(
        runbook(
            "steps: [{id: 'a', tool: '%s'}, {id: 'b', tool: '%s', args: {a: '${{ steps.a }}'}}]",
            first, second));
  }

  @Test
  void noWriteIsReleasedAfterACancel() {
    Tool read = read().hold();
    Tool write = write();
    Workflow workflow = both(read, write);
    read.awaitCalls(1);
    assertAt(workflow.cancel(), "/status", "'cancelled'");
    read.release();
    pause(1500);
    assertAt(workflow.ends("cancelled"), "/steps", "[]");
    assertThat(write.calls()).isEmpty();
  }

  @Test
  void aWriteThatWasReleasedIsRecordedBeforeTheCancelTakesHold() {
    Tool first = write().answers(ok("41")).hold();
    Tool second = write();
    Workflow workflow = both(first, second);
    first.awaitCalls(1);
    assertAt(workflow.cancel(), "/status", "'running'");
    first.release();
    assertAt(
        workflow.ends("cancelled"),
        "/steps",
        "[{id: 'a', status: 'completed', args: {}, output: 41}]");
    assertThat(second.calls()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 400, 429})
  void aCancelDuringTheLastWriteEndsAsCancelledWithNoFurtherAttempt(int status) {
    Tool tool = write().answers(Reply.status(status)).hold();
    Workflow workflow = call(tool);
    tool.awaitCalls(1);
    workflow.cancel();
    tool.release();
    workflow.ends("cancelled");
    assertThat(tool.calls()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"outcome: 'applied', output: 41", "outcome: 'not_applied'"})
  void aCancelHidesNoDoubtAndResendsNothing(String resolution) {
    Tool tool = tool("effect: 'write', deduplicates: '1h'").answers(Reply.status(500)).hold();
    Workflow workflow = call(tool);
    tool.awaitCalls(1);
    workflow.cancel();
    tool.release();
    workflow.resolve(resolution).is(200);
    workflow.ends("cancelled");
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void aCancelWithAnyBodyLeavesAnEndedWorkflowAsItWas() {
    Workflow workflow = call(read());
    JsonNode ended = workflow.ends("completed");
    for (String body : List.of("", "{}", "null", "{\"reason\": \"drill\"}")) {
      assertThat(api.post(workflow.path() + "/cancel", body).is(200).json()).isEqualTo(ended);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"{incident: 9007199254740993}", "null", "'text'"})
  void aWriteThatWasAppliedCommitsWithThePersonsOutput(String output) {
    Tool write = write().answers(Reply.HANG_UP);
    Workflow workflow = both(write, read());
    boolean lacking = output.equals("null");
    if (lacking) {
      workflow.resolve("outcome: 'applied', output: null").is(400);
    }
    workflow
        .resolve("outcome: 'applied', output: %s, force: %s".formatted(output, lacking))
        .isDecided();
    JsonNode state = workflow.ends("completed");
    assertAt(state, "/steps/0/status", "'completed'");
    assertAt(state, "/steps/0/output", output);
    assertAt(state, "/steps/1/args/a", output);
    assertThat(state.at("/steps/0").hasNonNull("resolved")).isTrue();
    assertThat(state.has("in_doubt")).isFalse();
    assertThat(write.calls()).hasSize(1);
  }

  @Test
  void aWriteThatWasNotAppliedIsSentAgainAndEachDoubtIsItsOwn() {
    Tool tool = write().answers(Reply.status(500), Reply.status(500), ok("41"));
    Workflow workflow = call(tool);
    JsonNode doubt = workflow.stops("in_doubt").path("in_doubt");
    assertAt(doubt, "/sender_stopped", "true");
    String path = workflow.path() + "/resolve";
    String request = "{step: 'only', attempt: %d, outcome: 'not_applied', force: %s}";
    int attempt = doubt.path("attempt").intValue();
    for (int other : List.of(attempt - 1, attempt + 1)) {
      api.post(path, json(request, other, true)).isProblem(409);
    }
    api.post(path, json(request, attempt, false)).is(200);

    assertThat(workflow.stops("in_doubt").at("/in_doubt/attempt").intValue()).isNotEqualTo(attempt);
    api.post(path, json(request, attempt, false)).isProblem(409);
    workflow.resolve("outcome: 'not_applied'").is(200);
    JsonNode state = workflow.ends("completed");
    assertAt(state, "/steps/0/output", "41");
    assertThat(state.at("/steps/0").hasNonNull("resolved")).isTrue();
    assertThat(tool.calls()).hasSize(3);
    assertThat(tool.calls().stream().map(Call::key).distinct()).hasSize(1);
  }

  @Test
  void aPersonMayHaveAWriteSentUnderANewKey() {
    Tool tool = write().answers(Reply.status(500), Reply.status(500), ok("41"));
    Workflow workflow = call(tool);
    workflow.resolve("outcome: 'applied', output: 1, new_key: true").isProblem(400);
    workflow.resolve("outcome: 'not_applied', new_key: false").is(200);
    workflow.resolve("outcome: 'not_applied', new_key: true").is(200);

    assertAt(workflow.ends("completed"), "/steps/0/resolved/new_key", "true");
    var keys = tool.calls().stream().map(Call::key).toList();
    assertThat(keys).hasSize(3);
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }

  @Test
  void onlyTheDoubtThatExistsCanBeResolved() {
    String request = "{step: '%s', attempt: 1, outcome: 'applied', output: 1}";
    Workflow ended = call(write());
    ended.ends("completed");
    api.post(ended.path() + "/resolve", json(request, "only")).isProblem(409);

    Workflow doubtful = call(write().answers(Reply.status(500)));
    doubtful.resolve("outcome: 'perhaps'").isProblem(400);
    api.post(doubtful.path() + "/resolve", json(request, "another")).isProblem(409);
    api.post(doubtful.path() + "/resolve", "").isProblem(400);
    doubtful.stops("in_doubt");
  }

  @Test
  void anAppliedWriteMayAlsoBeForced() {
    Workflow workflow = call(write().answers(Reply.status(500)));
    workflow.resolve("outcome: 'applied', output: 1, force: true").is(200);
    workflow.ends("completed");
  }
}
