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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One write for all the workflows that share its key. */
abstract class SharedKeyStories extends Story {
  private static final String PAGING =
      """
      steps: [{id: 'page', tool: '%s', args: {by: '${{ input.by }}'},
               idempotency_key: '${{ input.key }}', idempotency_window: '%s'}]
      """;

  private String paging(Tool tool, String window) {
    return runbook(PAGING, tool, window);
  }

  private Workflow page(String runbook, int by) {
    return start(runbook, "input: {key: 'cart/é 1', by: %d}", by);
  }

  private static void assertShared(Workflow follower, Workflow sender, String output) {
    JsonNode state = follower.ends("completed");
    assertAt(state, "/steps/0/shared_from", "'%s'", sender.id());
    assertAt(state, "/steps/0/args", "%s", sender.ends("completed").at("/steps/0/args"));
    assertAt(state, "/steps/0/output", output);
  }

  @Test
  void oneSendsAndTheOthersCommitItsReplyEvenFromAnotherRunbook() {
    Tool tool = write().answers(ok("{incident: 41}")).hold();
    String runbook = paging(tool, "1h");
    List<Workflow> all = IntStream.range(0, 9).mapToObj(by -> page(runbook, by)).toList();
    Workflow sender = all.get(tool.awaitCalls(1).getFirst().args().path("by").intValue());
    tool.release();
    assertThat(sender.ends("completed").at("/steps/0").has("shared_from")).isFalse();
    all.stream()
        .filter(workflow -> !workflow.equals(sender))
        .forEach(workflow -> assertShared(workflow, sender, "{incident: 41}"));
    assertShared(page(paging(tool, "1h"), 99), sender, "{incident: 41}");
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void aKeyBelongsToOneTool() {
    for (Tool tool : List.of(write(), write())) {
      String runbook = paging(tool, "1h");
      page(runbook, 1).ends("completed");
      start(runbook, "input: {key: 4711, by: 2}").ends("completed");
      assertThat(tool.calls()).extracting(Call::key).hasSize(2).doesNotHaveDuplicates();
    }
  }

  @Test
  void twoStepsOfOneWorkflowMayShareAKey() {
    Tool tool = write();
    String step = "tool: '%1$s', idempotency_key: 'k', idempotency_window: '1h'";
    Workflow workflow =
        start(runbook("steps: [{id: 'a', " + step + "}, {id: 'b', " + step + "}]", tool));
    assertAt(workflow.ends("completed"), "/steps/1/shared_from", "'%s'", workflow.id());
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void afterItsWindowAKeyIsANewOne() {
    Tool tool = write();
    String runbook = paging(tool, "1s");
    page(runbook, 1).ends("completed");
    pause(3000);
    assertAt(page(runbook, 2).ends("completed"), "/steps/0/output", "{by: 2}");
    assertThat(tool.calls()).extracting(Call::key).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aWriteThatFailsFreesItsKeyForTheNext() {
    Tool tool = write().answers(Reply.status(400), ok("2")).hold();
    String runbook = paging(tool, "1h");
    Workflow first = page(runbook, 1);
    tool.awaitCalls(1);
    Workflow next = page(runbook, 2);
    tool.release();
    first.ends("failed");
    assertAt(next.ends("completed"), "/steps/0/args", "{by: 2}");
    assertThat(tool.calls()).extracting(Call::key).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aWriteThatIsCancelledBeforeItIsAppliedFreesItsKey() {
    Tool tool = write();
    String runbook = paging(tool, "1h");
    tool.answers(call -> call.body().contains("1") ? Reply.status(429) : ok("2"));
    Workflow first = page(runbook, 1);
    tool.awaitCalls(1);
    Workflow next = page(runbook, 2);
    first.cancel();
    first.ends("cancelled");
    assertAt(next.ends("completed"), "/steps/0/output", "2");
  }

  @Test
  void oneWhoWaitsForAKeyMayBeCancelledAlone() {
    Tool tool = write().hold();
    String runbook = paging(tool, "1h");
    Workflow sender = page(runbook, 1);
    tool.awaitCalls(1);
    Workflow leaving = page(runbook, 2);
    Workflow staying = page(runbook, 3);
    leaving.cancel();
    leaving.ends("cancelled");
    tool.release();
    assertShared(staying, sender, "{by: 1}");
  }

  @Test
  void aDoubtOutlivesTheWindowAndOneResolveSettlesItForAll() {
    Tool tool = write().answers(Reply.status(500), ok("2"));
    String runbook = paging(tool, "1s");
    Workflow sender = page(runbook, 1);
    sender.stops("in_doubt");
    pause(2000);
    List<Workflow> followers = List.of(page(runbook, 2), page(runbook, 3));
    followers.forEach(follower -> assertAt(follower.stops("in_doubt"), "/in_doubt/step", "'page'"));
    followers.getFirst().resolve("outcome: 'applied', output: {incident: 41}").is(200);
    for (Workflow follower : followers) {
      assertShared(follower, sender, "{incident: 41}");
      assertThat(follower.state().at("/steps/0").has("resolved")).isTrue();
    }
    assertThat(tool.calls()).hasSize(1);
  }

  @Test
  void aSharedWriteThatWasNotAppliedIsSentOnceMore() {
    Tool tool = write().answers(Reply.status(500), ok("2"));
    String runbook = paging(tool, "1h");
    Workflow sender = page(runbook, 1);
    sender.stops("in_doubt");
    Workflow follower = page(runbook, 2);
    follower.resolve("outcome: 'not_applied'").is(200);
    assertShared(follower, sender, "2");
    assertThat(tool.calls()).hasSize(2);
  }

  @Test
  void aKeyBelongsToOneNamespace() {
    Tool tool = write();
    String runbook = paging(tool, "1h");
    Workflow workflow = page(runbook, 1);
    workflow.ends("completed");
    String other = "/v1/namespaces/" + fresh("team");
    api.ask("PUT", other, "{}").isCreated();
    api.ask("PUT", other + "/tools/" + tool, json("{effect: 'write', url: '%s'}", tool.url()))
        .isCreated();
    api.ask("PUT", other + "/runbooks/" + runbook, json("{" + PAGING + "}", tool, "1h"))
        .isCreated();
    api.ask(
            "PUT",
            other + workflow.path(),
            json("{runbook: '%s', input: %s}", runbook, workflow.state().get("input")))
        .isCreated();
    assertThat(tool.awaitCalls(2)).extracting(Call::key).doesNotHaveDuplicates();
  }
}
