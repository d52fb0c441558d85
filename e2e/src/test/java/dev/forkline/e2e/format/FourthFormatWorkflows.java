package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.util.List;

/** What the fixtures have since format 4: groups, a pool, alerts and large values. */
record FourthFormatWorkflows(Api api, ToolServer tools) {
  static final List<String> TOOLS = List.of("deploy", "shaky", "gated", "odd");

  private static final String LARGE = "é0123456789".repeat(10_000);
  private static final String FIRING = "alerted.a1.1704067200000";

  void start() {
    startGroups();
    startLarge();

    api.put("/pools/site", "{}").isCreated();
    api.put("/tools/far", json("{effect: 'read', pool: 'site', command: 'x', retry_for: '3650d'}"))
        .isCreated();
    start("pooled", "{steps: [{id: 'far', tool: 'far'}]}", "");

    api.put("/runbooks/alerted", json("{steps: [{id: 'a', tool: 'deploy'}]}")).isCreated();
    api.put("/alert-routes", json("{routes: [{runbook: 'alerted'}]}")).is(200, 201);
    deliver("a1", "firing");
    workflow(FIRING).ends("completed");
    deliver("b2", "firing");
    workflow(FIRING.replace("a1", "b2")).ends("completed");
    deliver("b2", "resolved");
  }

  private void startGroups() {
    tool("deploy");
    tool("shaky").answers(Reply.status(500));
    tool("gated");
    api.put("/tools/gated/hold", json("{reason: 'drill'}")).is(200, 201);
    tool("odd")
        .answers(
            call ->
                call.args().path("n").asInt() == 2 ? Reply.status(500) : Reply.text(call.body()));
    String three =
        """
        {steps: [{together: [{id: 'a', tool: 'TOOL', args: {n: 1}},
                             {id: 'b', tool: 'deploy', args: {n: 2}},
                             {id: 'c', tool: 'TOOL', args: {n: 3}}]}],
         output: '${{ [steps.a.n, steps.b.n, steps.c.n] }}'}
        """;
    Workflow doubted = start("doubted-group", three.replace("TOOL", "shaky"), "");
    await("two doubts").until(() -> doubted.state().path("doubts").size() == 2);
    start("open-group", three.replace("TOOL", "gated"), "").stops("waiting");
    String batches =
        """
        {steps: [{id: 'a', tool: 'odd', for_each: '[1, 2, 3]', at_once: 2, args: {n: '${{ item }}'}}],
         output: '${{ steps.a.map(row, row.n) }}'}
        """;
    start("doubted-batch", batches, "").entersDoubt();
    tools.tool("deploy").awaitCalls(2);
    tools.tool("odd").awaitCalls(2);
  }

  private void startLarge() {
    String runbook =
        """
        {steps: [{id: 'a', tool: 'TOOL', args: {text: '${{ input.text }}'}}],
         output: '${{ steps.a.text }}'}
        """;
    start("large-ended", runbook.replace("TOOL", "deploy"), LARGE).ends("completed");
    start("large-open", runbook.replace("TOOL", "gated"), LARGE).stops("waiting");
  }

  void finish(boolean restored) {
    api.ask("DELETE", Api.DEFAULT + "/tools/gated/hold", "").is(200, 204);
    workflow("doubted-group").resolve("outcome: 'applied', output: {n: 1}").is(200);
    workflow("doubted-group").resolve("outcome: 'applied', output: {n: 3}").is(200);
    workflow("doubted-batch").resolve("outcome: 'applied', index: 1, output: {n: 2}").is(200);
    if (restored) {
      sendWhatTheOldClusterMayHaveSent();
    }
    for (String id : List.of("doubted-group", "open-group", "doubted-batch")) {
      assertThat(outputOf(id)).as(id).isEqualTo(json("[1, 2, 3]"));
    }
    assertThat(outputOf("large-ended").asText()).isEqualTo(LARGE);
    assertThat(outputOf("large-open").asText()).isEqualTo(LARGE);

    api.put("/pools/site", "{}").isProblem(409);
    await("the pool is missed")
        .until(() -> workflow("pooled").state().toString().contains("no_worker"));
    workflow(FIRING).ends("completed");

    assertThat(tools.tool("deploy").calls()).isEmpty();
    assertThat(tools.tool("shaky").calls()).isEmpty();
    assertThat(tools.tool("gated").calls()).hasSize(3);
    assertThat(tools.tool("odd").calls())
        .extracting(call -> call.args().path("n").asInt())
        .containsExactly(3);
  }

  private void sendWhatTheOldClusterMayHaveSent() {
    Workflow group = workflow("open-group");
    await("both open members are in doubt").until(() -> group.state().path("doubts").size() == 2);
    group.resolve("outcome: 'not_applied'").is(200);
    group.resolve("outcome: 'not_applied'").is(200);
    workflow("large-open").entersDoubt().resolve("outcome: 'not_applied'").is(200);
    workflow("doubted-batch").resolve("outcome: 'not_applied', index: 2").is(200);
  }

  /** Holds only for as long as an alert is remembered. */
  void assertTheFiringIsKnown() {
    assertThat(deliver("a1", "firing")).contains('"' + FIRING + '"');
    api.get(workflow(FIRING + ".2").path()).isProblem(404);
  }

  private String deliver(String fingerprint, String status) {
    String alerts =
        """
        {alerts: [{status: '%s', fingerprint: '%s', labels: {job: 'cart'},
                   startsAt: '2024-01-01T00:00:00Z', endsAt: '%s'}]}
        """;
    String endsAt = status.equals("resolved") ? "2024-01-01T00:10:00Z" : "0001-01-01T00:00:00Z";
    return api.post("/alertmanager", json(alerts, status, fingerprint, endsAt)).is(200).text();
  }

  private JsonNode outputOf(String id) {
    return workflow(id).ends("completed").path("output");
  }

  private Tool tool(String name) {
    Tool tool = tools.tool(name);
    api.put("/tools/" + name, json("{url: '%s', effect: 'write', retry_for: '3650d'}", tool.url()))
        .isCreated();
    return tool;
  }

  private Workflow start(String name, String runbook, String text) {
    api.put("/runbooks/" + name, json(runbook)).isCreated();
    api.put(workflow(name).path(), json("{runbook: '%s', input: {text: '%s'}}", name, text))
        .isCreated();
    return workflow(name);
  }

  private Workflow workflow(String id) {
    return new Workflow(api, id);
  }
}
