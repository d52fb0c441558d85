package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;

import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is stopped, and started with a new token of the cluster. */
@Tag("long")
class ReplacedTokenTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriteWithASecretInItsBytesIsStillResent(boolean inPool) throws IOException {
    Path config = directory.resolve("config");
    var replaced = new AtomicBoolean();
    try (var tools = new ToolServer(0);
        var cluster = new LocalCluster(directory, 1, 1)) {
      Tool page = tools.tool("page");
      page.answers(_ -> replaced.get() ? Reply.ok("{}") : Reply.status(502).with("Retry-After", 2));
      cluster.up();
      Files.writeString(
          Files.createDirectories(config.resolve("secrets/default")).resolve("KEY"), "routing");
      if (inPool) {
        moveWorkerToPool(cluster);
      }
      String tool =
          "{effect: 'write', url: '%s', deduplicates: '1h', body: {key: '${{ secrets.KEY }}'}%s}";
      cluster
          .api()
          .put("/tools/page", json(tool, page.url(), inPool ? ", pool: 'site'" : ""))
          .isCreated();
      cluster.api().put("/runbooks/r", json("{steps: [{id: 'a', tool: 'page'}]}")).isCreated();
      cluster.api().put("/workflows/w", json("{runbook: 'r'}")).isCreated();
      await("an attempt").until(() -> !page.calls().isEmpty());

      cluster.nodes().forEach(Node::kill);
      Files.writeString(config.resolve("token"), "the-new-token-".repeat(3));
      replaced.set(true);
      cluster.nodes().forEach(Node::start);

      await("the resend")
          .until(
              () ->
                  Command.forkline(
                          "get",
                          "w",
                          "--address",
                          cluster.coordinators().getFirst().api(),
                          "--token-file",
                          config.resolve("token"))
                      .printed()
                      .contains("completed"));
    }
  }

  private static void moveWorkerToPool(LocalCluster cluster) throws IOException {
    Node worker = cluster.workers().getFirst();
    String token =
        cluster.api().put("/pools/site", json("{}")).is(201).json().path("token").asText();
    worker.kill();
    Files.writeString(
        worker.config(),
        "{role: worker, id: w0, connect: ['%s'], token: %s, secrets: secrets/default, allow: [127.0.0.1]}"
            .formatted(cluster.coordinators().getFirst().api(), token));
    worker.start();
  }
}
