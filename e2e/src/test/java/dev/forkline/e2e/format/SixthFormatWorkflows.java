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
  static final List<String> TOOLS = List.of("renew", "revert", "notify", "find", "tell", "wordy");

  /** Several blocks once it is compressed. */
  private static final String WORDY = "é, and so on".repeat(30_000);

  private static final int TAIL_FROM = WORDY.length() - 1_000;

  void start() {
    tool("renew", "effect: 'write'");
    tool("notify", "effect: 'write'");
    tool("revert", "effect: 'write'").answers(Reply.status(500));
    startUndoUnderALock();
    startSettled();
    startGuardedApprovals();
    startCompressed();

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

  private void startGuardedApprovals() {
    Tool tell = tool("tell", "effect: 'write'");
    start("for-sre", "{steps: [{id: 'ok', approval: {message: 'On?', approvers: ['sre']}}]}")
        .stops("waiting");
    start(
            "barring",
            """
            {steps: [{id: 'ok', approval: {message: 'On?', not_starter: true,
                                           notify: {tool: 'tell', args: {}}}}],
             output: '${{ workflow.url }}'}
            """)
        .stops("waiting");
    tell.awaitCalls(1);
    admin("first").post("/workflows/barring/refuse", json("{step: 'ok'}")).is(200);
    admin("second").post("/workflows/barring/resume", "").isCreated();
    workflow("barring:r1").stops("waiting");
    tell.awaitCalls(2);
  }

  private Api admin(String name) {
    JsonNode made =
        api.post("/tokens", json("{name: '%s', role: 'admin'}", name)).isCreated().json();
    return api.withToken(made.path("token").asText());
  }

  /** Outputs of one block and of many, which a later step has yet to read. */
  private void startCompressed() {
    tool("wordy", "effect: 'read'")
        .answers(
            call -> Reply.ok("{text: '%s'}", WORDY.substring(call.args().path("from").asInt())));
    start(
            "compressed",
            """
            {steps: [{id: 'whole', tool: 'wordy', args: {from: 0}},
                     {id: 'tail', tool: 'wordy', args: {from: %s}},
                     {id: 'go', signal: {}}],
             output: '${{ [steps.whole.text, steps.tail.text] }}'}
            """
                .replace("%s", "" + TAIL_FROM))
        .stops("waiting");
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

    api.post("/workflows/compressed/signals/go", "1").is(200);
    assertThat(outputOf("compressed"))
        .map(JsonNode::asText)
        .containsExactly(WORDY, WORDY.substring(TAIL_FROM));

    finishGuardedApprovals();
    List.of("renew", "revert", "tell", "wordy")
        .forEach(tool -> assertThat(tools.tool(tool).calls()).as(tool).isEmpty());
  }

  private void finishGuardedApprovals() {
    api.post("/workflows/for-sre/approve", json("{step: 'ok'}")).isProblem(403);
    assertThat(workflow("barring:r1").stops("waiting").at("/waiting/barred"))
        .isEqualTo(json("['root', 'second']"));
    admin("third").post("/workflows/barring:r1/approve", json("{step: 'ok'}")).is(200);
    assertThat(outputOf("barring:r1").asText())
        .isEqualTo("https://ops.example/#/default/workflows/barring");

    assertThat(api.get("/audit?by=first").is(200).json().findValuesAsText("action"))
        .containsExactly("refuse");
    assertThat(api.get("/audit?by=second").is(200).json().findValuesAsText("target"))
        .containsExactly("barring");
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
