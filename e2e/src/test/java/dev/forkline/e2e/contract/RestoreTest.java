package dev.forkline.e2e.contract;

import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Terse;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The restore of docs/guides/backups.md, after the old cluster has gone on past its backup. */
@Tag("long")
class RestoreTest {
  private static final String TEAM = "/v1/namespaces/team";
  private static final Instant LONG_AGO = Instant.parse("2020-01-01T00:00:00Z");

  private final ToolServer tools = new ToolServer(0);
  private final Tool culprit = tools.tool("culprit");
  private final Tool act = tools.tool("act");
  private final List<LocalCluster> clusters = new ArrayList<>();
  private final Map<String, String> secrets = new HashMap<>();
  @TempDir Path directory;

  @AfterEach
  void stop() {
    clusters.forEach(LocalCluster::close);
    tools.close();
  }

  @Test
  void nothingIsRepeatedUntilAPersonDecides() throws IOException {
    Path backup = backUpAndGoOn();
    int made = act.calls().size();
    culprit.answers(Reply.ok("{name: 'db'}"));

    LocalCluster restored = start("--restore", backup);
    Api api = restored.api();
    Patience.await("the list shows both namespaces")
        .until(
            () -> restored.forkline("list", "--status", "waiting").exits(0),
            table -> table.contains("open") && table.contains("theirs"));
    assertTokensWaitForAPerson(restored);
    restored.forkline("release", "cluster").exits(0);
    String oldAlert = fire(api, "old", LONG_AGO);
    api.post("/workflows/broken/resume", "").isCreated();
    for (String id : List.of("open", "broken", "broken:r1", oldAlert)) {
      assertThat(new Workflow(api, id).entersDoubt().state().at("/in_doubt/restored").asBoolean())
          .isTrue();
    }
    Patience.await("the list shows every doubt")
        .until(
            () ->
                Terse.strict(restored.forkline("list", "--status", "in_doubt", "--json").exits(0)),
            list -> list.path("workflows").size() == 5);
    assertThat(act.calls()).hasSize(made);
    new Workflow(api, fire(api, "new", Instant.now())).ends("completed");
    made += 2;

    assertThat(restored.forkline("get", "open").exits(0)).contains("--send-rest", "db");
    restored.forkline("resolve", "open", "--not-applied").exits(0);
    Patience.await("the next write")
        .until(
            () -> new Workflow(api, "open").state().at("/in_doubt/step").asText(), "tell"::equals);
    assertThat(act.calls()).hasSize(++made);
    assertThat(act.calls().getLast().body()).contains("db");
    Path second = directory.resolve("second.zip");
    restored.forkline("backup", second).exits(0);

    restored
        .forkline("cancel", "--all", "-A", "--restored", "--runbook", "scale", "--yes")
        .exits(0);
    assertThat(api.ask("GET", TEAM + "/workflows/theirs", "").is(200).text()).contains("cancelled");
    assertThat(act.calls()).hasSize(made);
    sendAll(restored);
    new Workflow(api, "broken:r1").ends("completed");
    made = act.awaitCalls(made + 2).size();
    assertThat(restored.forkline("list", "--status", "in_doubt").exits(0).lines()).hasSize(1);
    restored.down();

    LocalCluster again = start("--restore", second);
    assertThat(whoAmI(again, "kept")).as("once kept, but from a backup again").isEqualTo(503);
    token(again, "drop");
    assertThat(whoAmI(again, "kept")).isEqualTo(401);
    again.forkline("release", "cluster").exits(0);
    new Workflow(again.api(), "open").entersDoubt();
    assertThat(act.calls()).hasSize(made);
    again.forkline("resolve", "open", "--step", "tell", "--not-applied").exits(0);
    new Workflow(again.api(), "open").ends("completed");
    assertOneBodyForEachKey();
  }

  @Test
  void aBulkWordLeavesOutWhatTheOldClusterMayHaveUndone() throws IOException {
    String undoing =
        """
        ---
        kind: runbook
        name: drains
        steps: [{id: drain, tool: act, undo: {tool: act}}]
        """;
    LocalCluster old = start();
    old.forkline("apply", Files.writeString(directory.resolve("all.yaml"), definitions() + undoing))
        .exits(0);
    old.forkline("hold", "cluster", "--reason", "so that nothing is sent").exits(0);
    old.api().put("/workflows/node", json("{runbook: 'drains'}")).isCreated();
    Path backup = directory.resolve("backup.zip");
    old.forkline("backup", backup).exits(0);
    old.down();
    LocalCluster restored = start("--restore", backup);
    restored.forkline("release", "cluster").exits(0);
    Patience.await("the preview leaves it out")
        .until(
            () -> restored.forkline("resolve", "--all", "-A", "--not-applied").exits(0),
            preview -> preview.contains("node is left out. The old cluster may have undone"));

    sendAll(restored, "--not-undone");
    new Workflow(restored.api(), "node").ends("completed");
    assertThat(act.calls()).hasSize(1);
  }

  @Test
  void whatEndedWorkflowsHaveLeftIsDecidedOnlyAsMeant() throws IOException {
    String keyed =
        """
    ---
    kind: runbook
    name: keyed
    steps:
      - together:
          - {id: owner, tool: act, idempotency_key: owner, idempotency_window: 1h}
          - {id: boss, tool: act, idempotency_key: boss, idempotency_window: 1h}
    """;
    LocalCluster old = start();
    old.forkline("apply", Files.writeString(directory.resolve("all.yaml"), definitions() + keyed))
        .exits(0);
    culprit.answers(Reply.status(400));
    old.forkline("hold", "cluster", "--reason", "so that nothing is sent").exits(0);
    old.api().put("/workflows/broken", json("{runbook: 'noticed'}")).isCreated();
    old.api().put("/workflows/pair", json("{runbook: 'keyed'}")).isCreated();
    new Workflow(old.api(), "broken").ends("failed");
    Path backup = directory.resolve("backup.zip");
    old.forkline("backup", backup).exits(0);
    old.down();

    LocalCluster restored = start("--restore", backup);
    restored.forkline("release", "cluster").exits(0);
    var pair = new Workflow(restored.api(), "pair");
    Patience.await("both members ask").until(() -> pair.state().path("doubts").size() == 2);
    restored.forkline("cancel", "pair").exits(0);
    pair.ends("cancelled");
    assertThat(restored.forkline("get", "pair").exits(0))
        .contains("forkline resolve")
        .doesNotContain("forkline cancel");
    restored.forkline("resolve", "pair", "--step", "owner", "--not-applied").exits(0);
    assertThat(restored.forkline("resolve", "pair", "--not-applied").exits(1))
        .contains("--step boss");

    Patience.await("the notice asks")
        .until(
            () -> restored.forkline("cancel", "--all", "--restored").exits(0),
            table -> table.contains("broken"));
    assertThat(restored.forkline("cancel", "--all", "--restored", "--yes").exits(0))
        .contains("1 cancelled");
    assertThat(restored.api().ask("GET", "/v1/audit", "").is(200).text())
        .contains("cancelled 1 workflows");
    assertThat(act.calls()).isEmpty();
  }

  @Test
  void theNoticeOfAWorkflowThatFailedBeforeAnyWriteNeedsNoStep() throws IOException {
    LocalCluster old = start();
    old.forkline("apply", Files.writeString(directory.resolve("all.yaml"), definitions())).exits(0);
    culprit.answers(Reply.status(400));
    old.forkline("hold", "cluster", "--reason", "so that nothing is sent").exits(0);
    old.api().put("/workflows/broken", json("{runbook: 'noticed'}")).isCreated();
    new Workflow(old.api(), "broken").ends("failed");
    Path backup = directory.resolve("backup.zip");
    old.forkline("backup", backup).exits(0);
    old.down();

    LocalCluster restored = start("--restore", backup);
    restored.forkline("release", "cluster").exits(0);
    var broken = new Workflow(restored.api(), "broken");
    Patience.await("the notice asks").until(() -> broken.state().has("in_doubt"));
    restored.forkline("resolve", "broken", "--not-applied").exits(0);

    assertThat(act.awaitCalls(1)).hasSize(1);
  }

  private void assertTokensWaitForAPerson(LocalCluster restored) {
    assertThat(List.of(whoAmI(restored, "kept"), whoAmI(restored, "leaked"))).containsOnly(503);
    assertThat(restored.forkline("release", "cluster").exits(1)).contains("token keep");
    token(restored, "revoke", "leaked");
    token(restored, "keep");
    assertThat(whoAmI(restored, "kept")).isEqualTo(200);
    assertThat(whoAmI(restored, "leaked")).isEqualTo(401);
  }

  private int whoAmI(LocalCluster cluster, String token) {
    return cluster.api().withToken(secrets.get(token)).once("/v1/whoami", _ -> {}).status();
  }

  private static void token(LocalCluster cluster, Object... words) {
    var all = new ArrayList<Object>(List.of(words));
    all.addFirst("token");
    all.addAll(List.of("--dir", cluster.directory()));
    Command.forkline(all.toArray()).exits(0);
  }

  private Path backUpAndGoOn() throws IOException {
    LocalCluster old = start();
    Api api = old.api();
    api.ask("PUT", TEAM, "{}").isCreated();
    Path file = Files.writeString(directory.resolve("all.yaml"), definitions());
    old.forkline("apply", file).exits(0);
    old.forkline("apply", "-n", "team", file).exits(0);
    api.put("/alert-routes", json("{routes: [{match: {}, runbook: 'scale'}]}")).is(200);

    culprit.answers(Reply.status(400));
    old.forkline("hold", "cluster", "--reason", "so that the notice is in the backup").exits(0);
    api.put("/workflows/broken", json("{runbook: 'noticed'}")).isCreated();
    new Workflow(api, "broken").ends("failed");
    culprit.hold().answers(Reply.ok("{name: 'cart'}"));
    api.put("/workflows/open", json("{runbook: 'scale'}")).isCreated();
    api.ask("PUT", TEAM + "/workflows/theirs", json("{runbook: 'scale'}")).isCreated();
    Path backup = directory.resolve("backup.zip");
    for (String name : List.of("kept", "leaked")) {
      var made = api.post("/tokens", json("{name: '%s', role: 'run'}", name)).isCreated();
      secrets.put(name, made.json().path("token").asText());
    }
    old.forkline("backup", backup).exits(0);
    api.ask("DELETE", Api.DEFAULT + "/tokens/leaked", "").is(204);

    culprit.release();
    old.forkline("release", "cluster").exits(0);
    api.post("/workflows/broken/resume", "").isCreated();
    fire(api, "old", LONG_AGO);
    act.awaitCalls(8);
    old.down();
    return backup;
  }

  private String definitions() {
    return """
        {kind: tool, name: culprit, effect: live-read, url: "%s"}
        ---
        {kind: tool, name: act, effect: write, url: "%s", deduplicates: 24h}
        ---
        kind: runbook
        name: scale
        steps:
          - {id: who, tool: culprit}
          - {id: scale, tool: act, args: {up: "${{ steps.who.name }}"}}
          - {id: tell, tool: act, args: {scaled: "${{ steps.scale.up }}"}}
        ---
        kind: runbook
        name: noticed
        steps: [{id: who, tool: culprit}, {id: tell, tool: act}]
        on_failure: {tool: act}
        """
        .formatted(culprit.url(), act.url());
  }

  private static void sendAll(LocalCluster cluster, String... more) {
    var words =
        new ArrayList<Object>(
            List.of("--all", "-A", "--restored", "--not-applied", "--send-rest", "--json"));
    words.addAll(List.of(more));
    String code =
        Terse.strict(cluster.forkline("resolve", words.toArray()).exits(0)).path("code").asText();
    words.addAll(List.of("--yes", "--preview", code));
    cluster.forkline("resolve", words.toArray()).exits(0);
  }

  private static String fire(Api api, String fingerprint, Instant startsAt) {
    var delivery =
        json(
            "{alerts: [{status: 'firing', fingerprint: '%s', startsAt: '%s', labels: {}, annotations: {}}]}",
            fingerprint, startsAt);
    return api.post("/alertmanager", delivery).is(200).json().at("/alerts/0/workflow").asText();
  }

  private void assertOneBodyForEachKey() {
    for (Call call : act.calls()) {
      assertThat(act.calls())
          .filteredOn(other -> other.key().equals(call.key()))
          .extracting(Call::body)
          .containsOnly(call.body());
    }
  }

  private LocalCluster start(Object... options) {
    var cluster = new LocalCluster(directory.resolve("cluster-" + clusters.size()), 1, 1, options);
    clusters.add(cluster);
    cluster.up();
    return cluster;
  }
}
