package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Starting a workflow's first reads before it is submitted. */
abstract class PreparationStories extends Story {
  private static final String CHAIN =
      """
      prepare: true,
      steps: [
        {id: 'first', tool: '%s', args: {of: '${{ input.service }}', at: '${{ workflow.started_at }}'}},
        {id: 'second', tool: '%s', args: {of: '${{ steps.first.of }}'}},
        {id: 'wake', tool: '%s', args: {of: '${{ steps.second.of }}'}},
        {id: 'after', tool: '%s'}]""";

  private JsonNode submission(String runbook, String service) {
    return json("{runbook: '%s', input: {service: '%s'}}", runbook, service);
  }

  /** A busy node drops preparations, so this goes on until a workflow has adopted both reads. */
  @Test
  void aSubmissionAdoptsTheReadsAndOnlyThenWrites() {
    Tool logs = tool("effect: 'read', max_concurrency: 100");
    Tool page = tool("effect: 'write', affects: []");
    JsonNode submission = submission(runbook(CHAIN, logs, logs, page, logs), "cart");
    Workflow workflow =
        Patience.await("a preparation is adopted")
            .until(
                () -> prepareAndSubmit(submission, logs, page),
                each ->
                    each.ends("completed").has("prepared_at") && logs.callsOf(each).size() == 3);

    JsonNode state = workflow.state();
    assertThat(Instant.parse(state.at("/steps/0/args/at").asText()))
        .isEqualTo(Instant.parse(state.path("prepared_at").asText()))
        .isBefore(Instant.parse(state.path("started_at").asText()));
    assertThat(page.callsOf(workflow)).singleElement().matches(call -> !call.isSpeculative());
    JsonNode timeline = api.get(workflow.path() + "/timeline").is(200).json();
    assertAt(timeline, "/steps/0/prepared", "true");
    assertAt(timeline, "/steps/0/guessed", "false");
    assertAt(timeline, "/steps/2/prepared", "false");
    assertThat(timeline.at("/steps/0/sent_at_ms").asLong()).isNegative();
  }

  private Workflow prepareAndSubmit(JsonNode submission, Tool logs, Tool page) {
    var workflow = new Workflow(api, fresh("prepared"));
    api.put(workflow.path() + "/preparation", submission).is(202);
    Patience.pause(1_000);
    api.get(workflow.path()).is(404);
    assertThat(logs.callsOf(workflow)).hasSizeLessThan(3).allMatch(Call::isSpeculative);
    assertThat(page.callsOf(workflow)).isEmpty();
    api.put(workflow.path(), submission).isCreated();
    return workflow;
  }

  @Test
  void anotherSubmissionOfTheIdRunsAsIfNothingHadBeenPrepared() {
    Tool logs = read();
    Tool page = write();
    String runbook = runbook(CHAIN, logs, logs, page, logs);
    var workflow = new Workflow(api, fresh("prepared"));
    api.put(workflow.path() + "/preparation", submission(runbook, "cart")).is(202);
    api.put(workflow.path(), submission(runbook, "search")).isCreated();

    assertThat(workflow.ends("completed").has("prepared_at")).isFalse();
    assertThat(page.calls()).extracting(Call::args).containsExactly(json("{of: 'search'}"));
    api.put(workflow.path() + "/preparation", submission(runbook, "cart")).is(202);
    assertAt(workflow.state(), "/input/service", "'search'");
  }

  @Test
  void onlyAFittingSubmissionOfARunbookThatOptsInIsPrepared() {
    Tool logs = read();
    String plain = runbook("steps: [{id: 'a', tool: '%s'}]", logs);
    String typed =
        runbook(
            "prepare: true, inputs: {service: 'integer'}, steps: [{id: 'a', tool: '%s'}]", logs);
    for (String runbook : List.of(plain, typed, "unknown")) {
      api.put("/workflows/" + fresh("unfit") + "/preparation", submission(runbook, "cart")).is(400);
    }
    assertThat(logs.calls()).isEmpty();
  }
}
