package dev.forkline.e2e.format;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.core.codec.Formats;
import dev.forkline.e2e.rig.Answer;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.lint.NewerSyntax;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What users and operators meet while nodes of an older release remain, and once they have gone.
 */
@Tag("long")
class MixedReleasesTest {
  private static final String LAST = "4cd04b30";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"c462a9c", "db653faf", "467f7b0b", "76b0e516"})
  void aReleaseBeforeTheLastIsUpgradedOnlyWithAllNodesStopped(String commit) throws IOException {
    try (var cluster = new LocalCluster(directory, 3, 1, "--shards", 2)) {
      cluster.up(release(commit));
      cluster
          .api()
          .put("/runbooks/r", json("{steps: [{id: 'a', approval: {message: 'Go?'}}]}"))
          .isCreated();
      cluster.api().put("/workflows/one", json("{runbook: 'r'}")).isCreated();
      Node coordinator = cluster.coordinators().getFirst();
      Node worker = cluster.workers().getFirst();

      coordinator.kill();
      String before = StoredFormatTest.fingerprint(coordinator.data());
      assertThat(Command.forkline("node", coordinator.config()).exits(1))
          .contains("older release", "Stop every node");
      assertThat(StoredFormatTest.fingerprint(coordinator.data())).isEqualTo(before);

      worker.kill();
      worker.launch(Map.of());
      await("the newer worker says why it has no link")
          .until(() -> Files.readString(worker.log()).contains("too old to run beside"));

      cluster.down();
      cluster.up();
      cluster.api().post("/workflows/one/approve", json("{step: 'a'}")).is(200);
      new Workflow(cluster.api(), "one").ends("completed");
      await("the format rises").until(() -> format(cluster.api()) == Formats.NEWEST);
    }
  }

  @Test
  void theFormatRisesAfterTheLastWorkerAndThenOlderNodesStayOut() throws IOException {
    Path release = release(LAST);
    try (var cluster = new LocalCluster(directory, 1, 1, "--replicas", 1)) {
      cluster.up(release);
      Node coordinator = cluster.coordinators().getFirst();
      Node worker = cluster.workers().getFirst();
      Api api = cluster.api();
      coordinator.kill();
      coordinator.launch(Map.of());
      await("status names the older worker")
          .until(() -> cluster.forkline("status").printed().contains("older release: w0"));

      api.put("/runbooks/r", json("{steps: [{id: 'a', wait: '1s1ms'}]}")).isCreated();
      var workflow = new Workflow(api, "one");
      api.put(workflow.path(), json("{runbook: 'r', priority: 'high'}")).isCreated();
      workflow.ends("completed");
      assertAComputedKeyIsSent(api);
      putToolOnce(api, "share_for: 'fresh'").is(201);
      putToolOnce(api, "uncached: true").is(200);
      JsonNode ended = api.get(workflow.path()).is(200).json();
      assertLabelsAndVersionsWait(api);
      assertNewerSyntaxWaits(api);
      assertThat(format(api)).isEqualTo(Formats.OLDEST_LINKED);

      worker.kill();
      worker.launch(Map.of());
      await("the format rises").until(() -> format(api) == Formats.NEWEST);
      api.put("/tools/get", json("{effect: 'read', url: 'http://tool', uncached: true}"))
          .isCreated();
      assertThat(api.get(workflow.path()).is(200).json()).isEqualTo(ended);
      api.put("/workflows/two", json("{runbook: 'r', labels: {a: 'b'}, version: 1}")).isCreated();
      Path backup = directory.resolve("backup.zip");
      cluster.forkline("backup", backup).exits(0);
      assertStaysOut(release, coordinator, worker);
      Command.run("rm", "-rf", coordinator.data()).exits(0);
      Command restore = Command.run(release, "restore", backup, coordinator.config());
      assertThat(restore.exit()).isNotZero();
      assertThat(restore.printed()).contains("format " + Formats.NEWEST);
    }
  }

  private static Answer putToolOnce(Api api, String field) {
    String tool = json("{effect: 'read', url: 'http://tool', " + field + "}").toString();
    return api.once(
        "/v1/namespaces/default/tools/t",
        request -> request.header("Content-Type", "application/json").PUT(ofString(tool)));
  }

  private static void assertLabelsAndVersionsWait(Api api) {
    api.once(
            Api.DEFAULT + "/workflows/two",
            it -> it.PUT(ofString(json("{runbook: 'r', labels: {a: 'b'}}").toString())))
        .is(503);
    api.once(
            Api.DEFAULT + "/workflows/two",
            it -> it.PUT(ofString(json("{runbook: 'r', version: 1}").toString())))
        .is(503);
    api.once(
            Api.DEFAULT + "/runbooks/l",
            it -> it.PUT(ofString("labels: {a: b}\nsteps: [{id: a, wait: 1s}]")))
        .is(503);
    api.once(Api.DEFAULT + "/workflows?label=a=b", _ -> {}).is(503);
  }

  private static void assertNewerSyntaxWaits(Api api) {
    api.put("/tools/find", json("{effect: 'read', url: 'http://127.0.0.1:1'}")).isCreated();
    api.put("/tools/t2", json("{effect: 'read', url: 'http://127.0.0.1:1/2'}")).isCreated();
    api.put("/runbooks/part", json("{steps: [{id: 'a', wait: '1s'}]}")).isCreated();
    Map.of(
            "/tools/checked",
            "{effect: write, url: 'http://127.0.0.1:1',"
                + " settle: {tool: find, applied: found == idempotency_key}}",
            "/routes/named",
            "runbook: part",
            "/runbooks/listens",
            "steps: [{id: a, signal: {}}]",
            "/runbooks/repeats",
            "steps: [{id: b, repeat: 2, steps: [{id: a, wait: 1s}]}]",
            "/runbooks/includes",
            "steps: [{id: b, include: part}]",
            "/runbooks/undoes",
            "steps: [{id: a, tool: page, undo: {tool: page}}]",
            "/runbooks/locks",
            "lock: {key: a}\nsteps: [{id: a, wait: 1s}]",
            "/runbooks/hints",
            "steps: [{id: a, tool: find, hint: {tool: t2}}]",
            "/runbooks/tells",
            "on_end: {tool: page}\nsteps: [{id: a, wait: 1s}]")
        .forEach(
            (path, body) -> api.once(Api.DEFAULT + path, it -> it.PUT(ofString(body))).is(503));
    Map.of(
            Api.DEFAULT + "/workflows/one/cancel",
            "{\"undo\": true}",
            Api.DEFAULT + "/apply",
            "{\"documents\": [], \"dry_run\": true}",
            Api.DEFAULT + "/workflows/one/signals/a",
            "{}",
            Api.DEFAULT + "/tokens",
            "{\"name\": \"ci\", \"role\": \"signal\"}")
        .forEach((path, body) -> api.once(path, it -> it.POST(ofString(body))).is(503));
    api.once(Api.DEFAULT + "/workflows/one/cancel", it -> it.POST(ofString("why: because")))
        .is(200);
    for (String approval :
        List.of(
            "a, approvers: [sre]",
            "a, not_starter: true",
            "a, notify: {tool: page}",
            "'${{ workflow.url }}'")) {
      String body = "steps: [{id: a, approval: {message: %s}}]".formatted(approval);
      api.once(Api.DEFAULT + "/runbooks/asks", it -> it.PUT(ofString(body))).is(503);
    }
    String part =
        "{documents: [{kind: 'runbook', name: 'part', steps: [{id: 'a', wait: '2s'}]}]%s}";
    api.once(
            Api.DEFAULT + "/apply",
            it -> it.POST(ofString(json(part.formatted(", owner: 'a'")).toString())))
        .is(503);
    api.once(Api.DEFAULT + "/apply", it -> it.POST(ofString(json(part.formatted("")).toString())))
        .is(200);
    api.once(Api.DEFAULT + "/locks?key=a", _ -> {}).is(503);
  }

  /** The coordinator has every shard, so it can prove that release 0.1 has left no key. */
  private static void assertAComputedKeyIsSent(Api api) throws IOException {
    var pager = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    pager.createContext("/", HttpHandlers.of(200, new Headers(), "{}"));
    pager.start();
    try {
      String url = "http://127.0.0.1:" + pager.getAddress().getPort();
      api.put("/tools/page", json("{effect: 'write', url: '" + url + "'}")).isCreated();
      String key = "idempotency_key: '${{ string(size(workflow.id)) }}', idempotency_window: '1m'";
      api.put("/runbooks/keyed", json("{steps: [{id: 'a', tool: 'page', " + key + "}]}"))
          .isCreated();
      var workflow = new Workflow(api, "keyed");
      api.put(workflow.path(), json("{runbook: 'keyed'}")).isCreated();
      workflow.ends("completed");
    } finally {
      pager.stop(0);
    }
  }

  private static Path release(String commit) {
    return Path.of("../target/servers/forkline-" + commit, "bin/forkline")
        .toAbsolutePath()
        .normalize();
  }

  private static int format(Api api) {
    return api.ask("GET", "/v1/cluster", "").is(200).json().path("format").asInt();
  }

  private static void assertStaysOut(Path release, Node coordinator, Node worker) {
    worker.kill();
    worker.launch(release, Map.of());
    await("the older worker is told why it is refused")
        .until(() -> Files.readString(worker.log()).contains("upgrade the older one"));
    coordinator.kill();
    assertThat(Command.run(release, "node", coordinator.config()).exits(1))
        .contains("format " + Formats.NEWEST, "Upgrade this node");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "approval: {message: 'Go?', timeout: '1h30m'}",
        "tool: 't', timeout: '1s', args: {undo: 1}",
        "tool: 't', undo: {tool: 't'}",
        "tool: 't', for_each: 'input.list', on_item_error: 'continue'",
        "tool: 't', for_each: 'input.list', at_once: 2",
        "end: 'completed'"
      })
  void aStepCountsAsNewerJustIfTheLastReleaseRefusesIt(String step) throws IOException {
    assertAgrees("{kind: 'runbook', name: 'r', steps: [{id: 'a', " + step + "}]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "url: 'http://tool', replies: 'text', share_for: '1s'",
        "url: 'http://tool', pool: 'site'",
        "url: 'http://tool', query: {q: '${{ hash.sha256(args.q) }}'}",
        "url: 'http://tool', mcp: {tool: 'search'}",
        "url: 'http://tool', mcp: {tool: 'search', novel: true}"
      })
  void aToolCountsAsNewerJustIfTheLastReleaseRefusesIt(String fields) throws IOException {
    assertAgrees("{kind: 'tool', name: 'other', effect: 'read', " + fields + "}");
  }

  private void assertAgrees(String terse) throws IOException {
    String source = json(terse).toString();
    Path file = Files.writeString(directory.resolve("definition.json"), source);
    Path tool =
        Files.writeString(
            directory.resolve("t.yaml"), "kind: tool\nname: t\neffect: write\nurl: http://tool\n");

    Command last = Command.run(release(LAST), "validate", tool, file);

    assertThat(NewerSyntax.in(Json.parse(source)).isPresent())
        .as(last.printed())
        .isEqualTo(last.exit() != 0);
  }
}
