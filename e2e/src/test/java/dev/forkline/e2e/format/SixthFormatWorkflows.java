package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;

/** A fixture's workflows that stand in the middle of what only format 6 and later can store. */
record SixthFormatWorkflows(Api api, ToolServer tools) {
  static final List<String> TOOLS = List.of("renew", "revert", "notify", "find");

  void start() {
    tool("renew", "effect: 'write'");
    tool("notify", "effect: 'write'");
    tool("revert", "effect: 'write'").answers(Reply.status(500));
    startUndoUnderALock();
    startSettled();

    start(
            "listening",
            """
            {steps: [{id: 'late', signal: {}}, {id: 'early', signal: {}}],
             output: '${{ [steps.late, steps.early] }}'}
            """)
        .stops("waiting");
    api.post("/workflows/listening/signals/early", "2").is(200);

    api.put("/runbooks/ask", json("{steps: [{id: 'ok', approval: {message: 'On?'}}], output: 7}"))
        .isCreated();
    Workflow rounds =
        start(
            "rounds",
            """
            {steps: [{id: 'each', repeat: 2, steps: [{id: 'ask', include: 'ask'}]}],
             output: '${{ steps.each }}'}
            """);
    rounds.stops("waiting");
    api.post("/workflows/rounds/approve", json("{step: 'each.0.ask.ok'}")).is(200);
    rounds.commits(1);
  }

  private void startUndoUnderALock() {
    start(
            "undoing",
            """
            {lock: {key: 'site'}, labels: {service: 'cart'}, on_end: {tool: 'notify'},
             steps: [{id: 'renew', tool: 'renew', undo: {tool: 'revert'}},
                     {id: 'check', tool: 'refusing'}]}
            """)
        .entersDoubt();
    start("queued", "{lock: {key: 'site'}, steps: [{id: 'a', tool: 'read'}]}").stops("waiting");
  }

  private void startSettled() {
    tool("find", "effect: 'read'");
    String settle = "{tool: 'find', args: {key: '${{ idempotency_key }}'}, applied: 'true'}";
    String url = tools.tool("revert").url();
    api.put("/tools/checked", json("{url: '%s', effect: 'write', settle: %s}", url, settle))
        .isCreated();
    start("settled", "{steps: [{id: 'a', tool: 'checked'}]}").ends("completed");
  }

  /** After a restore, nobody can know whether the notice has already been sent. */
  void finish(boolean restored) {
    assertThat(api.get("/workflows?label=service=cart").is(200).json().findValuesAsText("id"))
        .containsExactly("undoing");
    workflow("queued").stops("waiting");
    workflow("undoing").resolve("outcome: 'applied'").is(200);
    assertThat(workflow("undoing").ends("failed").at("/undone/0/id").asText()).isEqualTo("renew");
    workflow("queued").ends("completed");
    if (!restored) {
      tools.tool("notify").awaitCalls(1);
    }
    assertThat(workflow("settled").state().at("/steps/0/settled_by").asText()).isEqualTo("find");

    api.post("/workflows/listening/signals/late", "1").is(200);
    assertThat(outputOf("listening")).isEqualTo(json("[1, 2]"));

    workflow("rounds").stops("waiting");
    api.post("/workflows/rounds/approve", json("{step: 'each.1.ask.ok'}")).is(200);
    assertThat(outputOf("rounds")).isEqualTo(json("[{ask: 7}, {ask: 7}]"));

    assertThat(tools.tool("renew").calls()).isEmpty();
    assertThat(tools.tool("revert").calls()).isEmpty();
  }

  private JsonNode outputOf(String id) {
    return workflow(id).ends("completed").path("output");
  }

  private Tool tool(String name, String fields) {
    Tool tool = tools.tool(name);
    api.put("/tools/" + name, json("{url: '%s', %s}", tool.url(), fields)).isCreated();
    return tool;
  }

  private Workflow start(String name, String runbook) {
    api.put("/runbooks/" + name, json(runbook)).isCreated();
    api.put(workflow(name).path(), json("{runbook: '%s'}", name)).isCreated();
    return workflow(name);
  }

  private Workflow workflow(String id) {
    return new Workflow(api, id);
  }
}
