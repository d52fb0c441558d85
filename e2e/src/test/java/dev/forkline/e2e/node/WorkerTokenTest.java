package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.codec.Formats;
import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.Call;
import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Patience;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.e2e.rig.Workflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers hold a token of their own, on real processes. */
@Tag("long")
class WorkerTokenTest {
  private static final Path THIRD_FORMATS_RELEASE =
      Path.of("../target/servers/forkline-467f7b0b/bin/forkline").toAbsolutePath().normalize();

  @AutoClose private final ToolServer tools = new ToolServer(0);
  private final Tool page = tools.tool("page");
  private final Tool note = tools.tool("note");
  private final Set<String> refusedOnce = ConcurrentHashMap.newKeySet();
  @TempDir Path directory;

  @Test
  void upGivesThemOneThatOpensOnlyTheirLinks() throws IOException {
    try (var cluster = new LocalCluster(directory, 1, 1, "--replicas", 1, "--shards", 2)) {
      cluster.up();
      Api api = cluster.api();
      Node worker = cluster.workers().getFirst();
      String first = tokenOf(worker);
      assertThat(first).doesNotContain(cluster.token());
      api.withToken(first).ask("GET", "/v1/whoami", "").isProblem(401);
      assertThat(holders(api)).containsExactly("up-workers");

      api.ask("DELETE", "/v1/tokens/up-workers", "").is(204);
      await("its link closes").until(() -> holders(api).isEmpty());
      await("it is told why")
          .until(() -> Files.readString(directory.resolve("logs/w0.log")).contains("revoked"));
      cluster.up();
      assertThat(tokenOf(worker)).isNotEqualTo(first);

      define(cluster);
      cluster.forkline("backup", directory.resolve("backup.zip")).exits(0);
      cluster.down();
      Node coordinator = cluster.coordinators().getFirst();
      Command.run("rm", "-rf", coordinator.data()).exits(0);
      Files.writeString(directory.resolve("config/token"), "the-next-cluster's-token");
      Command.forkline("restore", directory.resolve("backup.zip"), coordinator.config()).exits(0);
      cluster.nodes().forEach(Node::start);
      Api restored = api.withToken("the-next-cluster's-token");
      Node again = cluster.workers().getFirst();
      await("a backup's token is refused")
          .until(() -> Files.readString(again.log()).contains("forkline token keep"));
      restored.ask("DELETE", "/v1/cluster/hold", "").isProblem(409);
      restored.ask("POST", "/v1/restored-tokens/keep", "").is(200);
      restored.ask("DELETE", "/v1/cluster/hold", "").is(200);

      submit(restored, "after").ends("completed");
    }
  }

  @Test
  void anOlderReleasesWorkersGiveUpTheClustersTokenUnderLoad() throws IOException {
    try (var cluster = new LocalCluster(directory, 3, 2, "--shards", 4)) {
      cluster.up(THIRD_FORMATS_RELEASE);
      cluster.down();
      // Not by `up`, which would give the workers a token of their own at once.
      cluster.nodes().forEach(node -> node.launch(Map.of()));
      Api api = cluster.api();
      await("both workers link")
          .ignoreExceptions()
          .until(() -> holders(api), List.of("root", "root")::equals);
      assertThat(cluster.forkline("status").printed()).contains("hold the cluster's token");
      define(cluster);
      var stop = new AtomicBoolean();
      var load = CompletableFuture.supplyAsync(() -> submitUntil(api, stop));
      await("the format rises").until(() -> status(api).path("format").asInt() == Formats.NEWEST);

      String token =
          Command.forkline(
                  "token", "create", "fleet", "--cluster", "--role", "worker", "--dir", directory)
              .exits(0);
      Files.writeString(directory.resolve("config/fleet"), token);
      for (Node worker : cluster.workers()) {
        String config = Files.readString(worker.config());
        Files.writeString(worker.config(), config.replace("file: token", "file: fleet"));
        worker.signal("TERM");
        await(worker.id() + " drains").until(() -> !worker.isRunning());
        worker.launch(Map.of());
        // The process that has just ended may still be listed, with the old token.
        int moved = cluster.workers().indexOf(worker) + 1;
        await(worker.id() + " is back")
            .until(
                () -> holders(api),
                all -> all.size() == 2 && Collections.frequency(all, "fleet") == moved);
      }
      stop.set(true);

      assertThat(holders(api)).containsExactly("fleet", "fleet");
      List<Workflow> all = load.join();
      all.forEach(workflow -> workflow.stops("completed"));
      assertThat(note.calls()).map(Call::workflow).doesNotHaveDuplicates().hasSameSizeAs(all);
      assertThat(page.calls()).hasSize(2 * all.size());
    }
  }

  @Test
  void aResendOutlivesEveryProcessThatKnewItsOriginal() throws IOException {
    try (var cluster = new LocalCluster(directory, 1, 1, "--replicas", 1, "--shards", 2)) {
      cluster.up();
      define(cluster);
      page.hold();
      Workflow workflow = submit(cluster.api(), "one");
      page.awaitCalls(1);

      cluster.nodes().forEach(Node::kill);
      page.release();
      cluster.up();

      workflow.stops("completed");
      assertThat(page.calls()).hasSize(2).map(Call::body).containsOnly("{\"key\":\"routing\"}");
    }
  }

  /** Each page has a secret in its body, and its first attempt an unknown outcome. */
  private void define(LocalCluster cluster) throws IOException {
    Path secrets = Files.createDirectories(directory.resolve("config/secrets/default"));
    Files.writeString(secrets.resolve("KEY"), "routing");
    page.answers(
        call ->
            refusedOnce.add(call.key())
                ? Reply.status(503).with("Retry-After", 3)
                : Reply.ok("{}"));
    Api api = cluster.api();
    api.put(
            "/tools/page",
            json(
                "{effect: 'write', url: '%s', deduplicates: '1h', body: {key: '${{ secrets.KEY }}'}}",
                page.url()))
        .isCreated();
    api.put("/tools/note", json("{effect: 'write', url: '%s'}", note.url())).isCreated();
    api.put("/runbooks/r", json("{steps: [{id: 'a', tool: 'page'}, {id: 'b', tool: 'note'}]}"))
        .isCreated();
  }

  private static List<Workflow> submitUntil(Api api, AtomicBoolean stop) {
    var all = new ArrayList<Workflow>();
    while (!stop.get()) {
      all.add(submit(api, "w" + all.size()));
      Patience.pause(20);
    }
    return all;
  }

  private static Workflow submit(Api api, String id) {
    var workflow = new Workflow(api, id);
    api.put(workflow.path(), json("{runbook: 'r'}")).isCreated();
    return workflow;
  }

  private static String tokenOf(Node worker) throws IOException {
    String file =
        Files.readString(worker.config()).replaceFirst("(?s).*token_file: (\\S+).*", "$1");
    return Files.readString(worker.config().resolveSibling(file)).strip();
  }

  private static List<String> holders(Api api) {
    return status(api).path("workers").findValuesAsText("token_name");
  }

  private static JsonNode status(Api api) {
    return api.ask("GET", "/v1/cluster", "").is(200).json();
  }
}
