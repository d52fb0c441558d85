package dev.forkline.cli;

import static dev.forkline.cli.Shell.forkline;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.local.ClusterFile;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.testkit.FreePorts;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LocalClusterTest {
  private static final String ASK =
      "{kind: runbook, name: ask, steps: [{id: a, approval: {message: ok}}]}";

  @TempDir Path temporary;
  private final List<Path> clusters = new ArrayList<>();

  @AfterEach
  void down() {
    clusters.forEach(cluster -> forkline("down", "--dir", cluster));
  }

  @Test
  void downStopsANodeThatWasStartedByHandAndUpBringsItsDataBack() throws Exception {
    Path cluster = up("a b", 1, "--workers", 0);
    startWaiting(cluster);
    JsonNode node = ClusterFile.read(cluster).path("nodes").path(0);
    assertThat(Files.getPosixFilePermissions(cluster.resolve("cluster.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));

    kill(node);
    Process byHand =
        new ProcessBuilder(node.path("command").valueStream().map(JsonNode::asText).toList())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.DISCARD)
            .start();
    forkline("up", "--dir", cluster).exits(0);

    assertThat(ClusterFile.read(cluster).at("/nodes/0/pid").asLong()).isEqualTo(byHand.pid());
    assertThat(forkline("get", "w", "--dir", cluster).exits(0).out()).contains("needs approval");
    forkline("down", "--dir", cluster).exits(0);
    assertThat(byHand.waitFor(Duration.ofSeconds(30))).isTrue();
  }

  @Test
  @Tag("long")
  void clusterWhoseDataIsAllGoneIsNotFoundedAgain() throws Exception {
    Path cluster = up("lost", 1, "--workers", 0);
    forkline("down", "--dir", cluster).exits(0);
    Files.move(cluster.resolve("c0"), temporary.resolve("elsewhere"));

    assertThat(forkline("up", "--dir", cluster, "--timeout", "15s").exits(Exit.REFUSED).err())
        .contains("not ready");
  }

  @Test
  @Tag("long")
  void backupComesUpAsAnotherClusterWhichOutlivesTheFirst() throws Exception {
    Path first = up("c", 1, "--workers", 0);
    startWaiting(first);
    Path backup = temporary.resolve("backup.zip");
    forkline("backup", backup, "--dir", first).exits(0);
    forkline("backup", backup, "--dir", first).exits(Exit.REFUSED);
    Path second = up("c2", 1, "--workers", 0, "--restore", backup);

    forkline("down", "--dir", first).exits(0);

    assertThat(forkline("get", "w", "--dir", second).exits(0).out()).contains("needs approval");
    assertThat(forkline("hold", "--dir", second).exits(0).out()).contains("cluster");
  }

  @Test
  @Tag("long")
  void clusterGrowsLosesAWipedNodeAndShrinks() throws Exception {
    Path cluster = up("g", 3, "--workers", 1);
    startWaiting(cluster);
    kill(ClusterFile.read(cluster).path("nodes").path(0));
    Files.move(cluster.resolve("c0"), temporary.resolve("elsewhere"));

    assertThat(
            forkline(
                    "up",
                    "--dir",
                    cluster,
                    "--coordinators",
                    4,
                    "--workers",
                    5,
                    "--workers-per-process",
                    2)
                .exits(0)
                .out())
        .containsPattern("Workers: +5");
    assertThat(forkline("members", "remove", "c1", "--dir", cluster).exits(0).out())
        .contains("has left");
    forkline("members", "add", "c1", "--dir", cluster).exits(0);

    // The shards are still moving, so its answer may be lost, and its second try come too late.
    assertThat(forkline("approve", "w", "-m", "mine", "--dir", cluster).exit())
        .isIn(Exit.OK, Exit.UNAVAILABLE);
    forkline("watch", "w", "--dir", cluster).exits(0);
    JsonNode state = forkline("get", "w", "--json", "--dir", cluster).exits(0).json();
    assertThat(state.path("status").asText()).isEqualTo("completed");
    assertThat(state.at("/steps/0/output/comment").asText()).isEqualTo("mine");
  }

  @Test
  @Tag("long")
  void founderThatWasAloneIsToldOfThoseWhoJoinIt() throws Exception {
    Path cluster = up("one", 1, "--workers", 0);

    forkline("up", "--dir", cluster, "--coordinators", 3).exits(0);

    assertThat(NodeConfig.read(cluster.resolve("config/c0.yaml")).coordinators()).hasSize(3);
  }

  private Path up(String name, int coordinators, Object... more) {
    Path cluster = temporary.resolve(name);
    clusters.add(cluster);
    Stream<Object> usual =
        Stream.of(
            "up",
            "--dir",
            cluster,
            "--coordinators",
            coordinators,
            "--shards",
            2,
            "--port",
            FreePorts.inARow(12));
    forkline(Stream.concat(usual, Stream.of(more)).toArray()).exits(0);
    return cluster;
  }

  private void startWaiting(Path cluster) throws IOException {
    forkline("apply", Files.writeString(temporary.resolve("ask.yaml"), ASK), "--dir", cluster)
        .exits(0);
    forkline("run", "ask", "--id", "w", "--dir", cluster).exits(Exit.NEEDS_PERSON);
  }

  private static void kill(JsonNode node) {
    ProcessHandle process = ProcessHandle.of(node.path("pid").asLong()).orElseThrow();
    process.destroyForcibly();
    process.onExit().join();
  }
}
