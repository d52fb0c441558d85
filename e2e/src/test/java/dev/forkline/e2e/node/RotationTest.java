package dev.forkline.e2e.node;

import static dev.forkline.e2e.rig.Patience.await;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Command;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.ToolServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The three rounds in docs/guides/operations.md, for the token and the authority at once. */
@Tag("long")
class RotationTest {
  private static final String NEW_TOKEN = "the-new-token-".repeat(3);

  private final ToolServer tools = new ToolServer(0);
  private LocalCluster cluster;
  private Path config;
  private String oldToken;

  @BeforeEach
  void startWithTls(@TempDir Path directory) throws IOException {
    cluster = new LocalCluster(directory, 3, 1);
    config = directory.resolve("config");
    cluster.up();
    oldToken = cluster.token();
    Files.writeString(
        directory.resolve("page.yaml"),
        """
        {"kind": "tool", "name": "page", "effect": "write", "url": "%s"}
        ---
        {"kind": "runbook", "name": "page", "steps": [{"id": "wake", "tool": "page"}]}
        """
            .formatted(tools.tool("page").url()));
    cluster.forkline("apply", directory.resolve("page.yaml")).exits(0);
    cluster.down();
    for (Node node : cluster.nodes()) {
      Command.forkline("certs", "--out", config.resolve("old"), node.id()).exits(0);
      Command.forkline("certs", "--out", config.resolve("new"), node.id()).exits(0);
      Files.writeString(
          node.config(),
          "tls: {ca: ca.pem, cert: %1$s.pem, key: %1$s.key}\n".formatted(node.id()),
          APPEND);
    }
    install(List.of(oldToken), List.of("old"), "old");
    cluster.nodes().forEach(Node::start);
    awaitHealth();
  }

  @AfterEach
  void stop() {
    cluster.close();
    tools.close();
  }

  @Test
  void workflowsRunWhileEachNodeTakesANewTokenAndAuthority() throws IOException {
    roll(List.of(oldToken, NEW_TOKEN), List.of("old", "new"), "old");
    roll(List.of(NEW_TOKEN, oldToken), List.of("old", "new"), "new");
    roll(List.of(NEW_TOKEN), List.of("new"), "new");

    assertThat(tools.tool("page").calls()).hasSize(3 * cluster.nodes().size());
    assertThat(client("status", "--token", oldToken).printed()).contains("unknown or revoked");
  }

  /** A node is ready, and a write is made, only if links and replication accept one another. */
  private void roll(List<String> tokens, List<String> trusted, String issuer) throws IOException {
    install(tokens, trusted, issuer);
    for (Node node : cluster.nodes()) {
      node.signal("TERM");
      await(node.id() + " stops").until(() -> !node.isRunning());
      node.start();
      awaitHealth();
      client("run", "page", "--token-file", config.resolve("token")).exits(0);
    }
  }

  private void install(List<String> tokens, List<String> trusted, String issuer)
      throws IOException {
    Files.writeString(config.resolve("token"), String.join("\r\n", tokens) + "\r\n");
    var authorities = new StringBuilder();
    for (String each : trusted) {
      authorities.append(Files.readString(config.resolve(each).resolve("ca.pem")));
    }
    Files.writeString(config.resolve("ca.pem"), authorities);
    for (Node node : cluster.nodes()) {
      for (String file : List.of(node.id() + ".pem", node.id() + ".key")) {
        Files.writeString(
            config.resolve(file), Files.readString(config.resolve(issuer).resolve(file)));
      }
    }
  }

  private void awaitHealth() {
    await("every node is ready")
        .until(() -> client("status", "--token-file", config.resolve("token")).exit() == 0);
  }

  private Command client(Object... words) {
    String nodes =
        cluster.coordinators().stream()
            .map(node -> node.api().replace("http:", "https:"))
            .collect(Collectors.joining(","));
    var all = new ArrayList<>(List.of(words));
    all.addAll(List.of("--address", nodes, "--ca", config.resolve("ca.pem")));
    return Command.forkline(all.toArray());
  }
}
