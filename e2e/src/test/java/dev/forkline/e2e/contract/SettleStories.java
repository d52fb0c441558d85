package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Reply.HANG_UP;
import static dev.forkline.e2e.rig.Reply.ok;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Story;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.Workflow;
import org.junit.jupiter.api.Test;

/** "Doubts that settle themselves". */
abstract class SettleStories extends Story {
  private static final String BY_KEY =
      "args: {key: '${{ idempotency_key }}'}, applied: 'size(found) > 0', output: 'found[0]'";

  private Tool lostWrite(Tool check, String fields) {
    return tool("effect: 'write', settle: {tool: '%s', " + fields + "}", check).answers(HANG_UP);
  }

  @Test
  void aWriteThatIsFoundCompletesAndNobodyIsAsked() {
    Tool find = read().answers(ok("[]"), Reply.status(500), ok("[{id: 7}]")).hold();
    Tool write = lostWrite(find, BY_KEY + ", for: '5m'");
    Workflow workflow = call(write);

    find.awaitCalls(1);
    assertAt(workflow.state(), "/status", "'running'");
    assertAt(workflow.state(), "/retrying/checking_with", "'%s'", find);
    api.post(
            workflow.path() + "/resolve",
            json("{step: 'only', attempt: 1, outcome: 'not_applied'}"))
        .isProblem(409);
    find.release();

    JsonNode state = workflow.stops("completed");
    assertAt(state, "/steps/0/output", "{id: 7}");
    assertAt(state, "/steps/0/settled_by", "'%s'", find);
    assertThat(write.calls()).hasSize(1);
    assertThat(find.mostOpen()).isEqualTo(1);
    String quoted = write.calls().getFirst().key();
    String bare = quoted.replace("\"", "");
    assertThat(find.calls())
        .noneMatch(Call::isSpeculative)
        .allMatch(call -> call.workflow().equals(workflow.id()))
        .extracting(call -> call.args().path("key").asText())
        .containsExactly(bare, quoted, bare);
  }

  @Test
  void anotherWritesTraceIsNoFind() {
    Tool find = read().answers(ok("['another key']"));
    Tool write = lostWrite(find, "applied: 'idempotency_key in found', for: '2s'");

    Workflow workflow = call(write).entersDoubt();

    assertThat(write.calls()).hasSize(1);
    workflow.resolve("outcome: 'applied', output: 1").is(200);
    assertThat(workflow.ends("completed").at("/steps/0").has("settled_by")).isFalse();
  }

  @Test
  void aCheckThatCouldFindAnotherWriteOrChangeTheWorldIsRefused() {
    Tool unfiltered = tool("effect: 'read', method: 'GET', query: {other: '${{ args.?other }}'}");

    assertThat(refusal(read(), "applied: 'size(found) > 0', output: 'idempotency_key'"))
        .contains("idempotency_key");
    assertThat(refusal(unfiltered, BY_KEY)).contains("never uses");
    assertThat(refusal(write(), BY_KEY)).contains("is a write");
    assertThat(refusal("nobody", BY_KEY)).contains("no tool is named");
  }

  private String refusal(Object check, String fields) {
    String tool = "{effect: 'write', url: '%s', settle: {tool: '%s', " + fields + "}}";
    return api.put("/tools/" + fresh("write"), json(tool, write().url(), check)).isProblem(400);
  }

  @Test
  void aChecksToolStaysAReadForAsLongAsItIsNamed() {
    Tool find = read();
    Tool write = lostWrite(find, BY_KEY);

    assertThat(
            api.put("/tools/" + find, json("{effect: 'write', url: '%s'}", find.url()))
                .isProblem(409))
        .contains(write.toString());
    assertThat(api.ask(Api.DEFAULT + "/tools/" + find, request -> request.DELETE()).isProblem(409))
        .contains(write.toString());
  }
}
