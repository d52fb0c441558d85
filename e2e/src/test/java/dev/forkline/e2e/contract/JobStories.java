package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Patience.pause;
import static dev.forkline.e2e.rig.Reply.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Queries that are submitted, polled and cancelled. */
abstract class JobStories extends Story {
  private final Set<String> finished = ConcurrentHashMap.newKeySet();

  /** A job's id is its query, and it runs until the test adds that to {@link #finished}. */
  private Tool search(String fields) {
    return tool(
            """
            effect: 'read', timeout: '10m', uncached: true, %s
            job: {id: 'body.id', every: '20ms', done: 'body.done',
                  poll: {body: {poll: '${{ job_id }}'}}, cancel: {body: {cancel: '${{ job_id }}'}}}
            """,
            fields)
        .answers(this::answer);
  }

  private Reply answer(Call call) {
    return call.args().has("query")
        ? ok("{id: %s}", call.args().get("query"))
        : ok("{done: %s}", finished.contains(call.args().path("poll").asText()));
  }

  private static List<String> sent(Tool search, String request) {
    return search.calls().stream()
        .filter(call -> call.args().has(request))
        .map(call -> call.args().get(request).asText())
        .toList();
  }

  private String searching(Tool search) {
    return runbook("steps: [{id: 'a', tool: '%s', args: {query: '${{ input.query }}'}}]", search);
  }

  @Test
  void aJobHoldsItsPlaceUntilItsWorkflowIsCancelled() {
    Tool search = search("max_concurrency: 1,");
    String runbook = searching(search);
    finished.add("quick");
    Workflow slow = start(runbook, "input: {query: 'slow'}");
    search.awaitCalls(2);
    Workflow quick = start(runbook, "input: {query: 'quick'}");
    search.awaitCalls(search.calls().size() + 10);
    assertThat(sent(search, "query")).containsExactly("slow");

    slow.cancel();

    assertAt(quick.ends("completed"), "/steps/0/output", "{done: true}");
    assertThat(search.calls())
        .extracting(Call::body)
        .containsSubsequence("{\"cancel\":\"slow\"}", "{\"query\":\"quick\"}");
  }

  @Test
  void aPollsRetryAfterOutlastsItsStepsTimeout() {
    Tool search = search("");
    search.answers(
        call -> call.args().has("poll") ? Reply.status(429).with("Retry-After", 60) : answer(call));
    Workflow workflow =
        start(runbook("steps: [{id: 'a', tool: '%s', timeout: '2s', args: {query: 'q'}}]", search));
    await("a poll is refused").until(() -> !sent(search, "poll").isEmpty());
    int submitted = sent(search, "query").size();

    pause(5_000);
    workflow.cancel();

    assertThat(sent(search, "query")).hasSize(submitted);
  }

  @Test
  void aSharedJobIsCancelledIfNoOtherWorkflowHasJoinedIt() {
    Tool search = search("share_for: '10s',");
    Workflow alone = start(searching(search), "input: {query: 'slow'}");
    search.awaitCalls(2);

    alone.cancel();

    await("the job is cancelled").until(() -> sent(search, "cancel").contains("slow"));
  }

  @Test
  void aJobStartsOnAGuessAndIsCancelledWhileTheRightOneRuns() {
    Tool search = search("");
    finished.add("alice");
    // The owner is Alice, until a workflow is seen to have guessed so. Her job then never ends.
    Tool owner =
        read()
            .answers(
                call -> {
                  pause(400);
                  boolean guessed =
                      search.calls().stream().anyMatch(it -> it.workflow().equals(call.workflow()));
                  return ok("{name: '%s'}", guessed ? "bob" : "alice");
                });
    search.answers(
        call ->
            call.isSpeculative() && call.args().has("poll") ? ok("{done: false}") : answer(call));
    String runbook =
        runbook(
            """
            steps: [{id: 'owner', tool: '%s'},
                    {id: 'search', tool: '%s', args: {query: '${{ steps.owner.name }}'}}]
            """,
            owner, search);
    Workflow refuted =
        await("a guess is refuted")
            .until(
                () -> start(runbook),
                workflow -> workflow.commits(1).at("/steps/0/output/name").asText().equals("bob"));

    await("its job is cancelled")
        .until(() -> search.callsOf(refuted).stream().anyMatch(call -> call.args().has("cancel")));
    finished.add("bob");

    refuted.ends("completed");
    JsonNode timeline = api.get(refuted.path() + "/timeline").is(200).json();
    // A hedge of the first step may be among them too.
    assertThat(timeline.path("discarded"))
        .filteredOn(call -> call.path("step").asText().equals("search"))
        .anySatisfy(call -> assertAt(call, "/refuted_by", "'owner'"));
    assertThat(timeline.toString()).doesNotContain("alice");
  }
}
