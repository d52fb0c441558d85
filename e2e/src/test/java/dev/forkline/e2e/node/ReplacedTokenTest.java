package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Patience.await;
import static dev.forkline.e2e.rig.Terse.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Reply;
import dev.forkline.e2e.rig.Tool;
import dev.forkline.e2e.rig.ToolServer;
import dev.forkline.testkit.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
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
    assertThat(endAfterANewToken(inPool, false)).contains("completed");
  }

  @Test
  @KnownBug("KN36")
  void alsoIfItsPoolIsMadeAnew() throws IOException {
    assertThat(endAfterANewToken(true, true)).contains("completed");
  }

  private String endAfterANewToken(boolean inPool, boolean ofPool) throws IOException {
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

      if (ofPool) {
        var _ = cluster.api().ask("DELETE", "/v1/namespaces/default/pools/site", "");
        moveWorkerToPool(cluster);
        replaced.set(true);
      } else {
        cluster.nodes().forEach(Node::kill);
        Files.writeString(config.resolve("token"), "the-new-token-".repeat(3));
        replaced.set(true);
        cluster.nodes().forEach(Node::start);
      }

      Supplier<String> state =
          () ->
              Command.forkline(
                      "get",
                      "w",
                      "--address",
                      cluster.coordinators().getFirst().api(),
                      "--token-file",
                      config.resolve("token"))
                  .printed();
      await("the resend").until(() -> state.get().matches("(?s).*(completed|in.doubt).*"));
      return state.get();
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
