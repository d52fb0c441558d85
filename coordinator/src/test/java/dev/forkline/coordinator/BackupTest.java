package dev.forkline.coordinator;

import static dev.forkline.coordinator.TestCluster.key;
import static dev.forkline.coordinator.TestCluster.submission;
import static dev.forkline.coordinator.TestCluster.untilNot;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.backup.Backup;
import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Status;
import dev.forkline.replication.Log;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.ToolEffect;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BackupTest {
  @TempDir Path directory;

  @Test
  void aRestoredClusterHasTheHistoryAndHoldsItsWrites() throws IOException {
    restores(1, 1);
  }

  @Test
  @Tag("long")
  void aBackupOfThreeIsRestoredOnFour() throws IOException {
    restores(3, 4);
  }

  @Test
  @Tag("long")
  void aCatalogThatIsLargerThanALogEntryIsRestored() throws IOException {
    Path file = directory.resolve("backup.zip");
    Json source = Json.parse('"' + "x".repeat(Limits.MAX_DOCUMENT_BYTES - 2) + '"');
    int tools = Log.MAX_ENTRY_BYTES / source.size() + 1;
    try (var old = TestCluster.start(directory.resolve("old"), 1, 1);
        OutputStream out = Files.newOutputStream(file)) {
      for (int i = 0; i < tools; i++) {
        var tool = new Change.PutTool("default", "t" + i, source, ToolEffect.READ, List.of());
        assertThat(old.change(tool)).isInstanceOf(Verdict.Accepted.class);
      }
      old.any().backup(out);
    }

    try (var restored = new TestCluster(directory.resolve("new"), 1)) {
      Coordinator.restore(
          restored.configs().getFirst(), restored.contacts(), new BackupFile(file), 0);
      restored.startAll();

      assertThat(
              requireNonNull(restored.any().catalog().state().namespaces().get("default"))
                  .tools()
                  .keySet())
          .contains("t" + (tools - 1));
    }
  }

  @Test
  void itKeepsNothingOnTheDiskThatItHasSent() throws IOException {
    try (var cluster = TestCluster.start(directory, 1, 2)) {
      cluster.ask(submission("open", "ask-first"));
      Path checkpoints = directory.resolve("c0/checkpoints");
      var keptAtTheLastByte = new ArrayList<Path>();

      cluster
          .any()
          .backup(
              new OutputStream() {
                @Override
                public void write(int octet) throws IOException {
                  write(new byte[1], 0, 1);
                }

                @Override
                public void write(byte[] bytes, int from, int length) throws IOException {
                  keptAtTheLastByte.clear();
                  try (var tree = Files.walk(checkpoints)) {
                    tree.filter(it -> it.toString().endsWith(".blob"))
                        .forEach(keptAtTheLastByte::add);
                  }
                }
              });

      assertThat(keptAtTheLastByte).isEmpty();
    }
  }

  private static void assertOnlyTheAgreedTimeDatesIt(CoordinatorWiring node) {
    ClusterClock justStarted = ClusterClock.ofThisMachine();
    OutputStream nowhere = OutputStream.nullOutputStream();
    assertThatThrownBy(() -> Backup.write(node.mesh, node.metadata, "token", justStarted, nowhere))
        .hasMessageContaining("not agreed on the time");
  }

  private void restores(int from, int to) throws IOException {
    Path file = directory.resolve("backup.zip");
    try (var old = TestCluster.start(directory.resolve("old"), from, 3);
        var restored = new TestCluster(directory.resolve("new"), to)) {
      List<String> finished = new Traffic(old, old.any()).finish();
      old.ask(submission("open", "ask-first"));
      old.ask(untilNot(Status.RUNNING, "open"));
      assertOnlyTheAgreedTimeDatesIt(old.any().parts);
      var meanwhile = new Traffic(old, old.any());
      try (OutputStream out = Files.newOutputStream(file)) {
        old.any().backup(out);
      }
      meanwhile.finish();

      assertDamageIsRefused(file, restored);
      NodeConfig fresh = restored.configs().getFirst();
      String oldToken = old.configs().getFirst().token();
      var reused = new NodeConfig("c0", "a", fresh.coordinators(), oldToken, null, fresh.duties());
      assertThatThrownBy(
              () -> Coordinator.restore(reused, restored.contacts(), new BackupFile(file), 0))
          .hasMessageContaining("Give the new cluster a new one");
      for (NodeConfig config : restored.configs()) {
        Coordinator.restore(config, restored.contacts(), new BackupFile(file), 0);
      }
      restored.startAll();
      if (to > 1) {
        restored.stop("c0");
        restored.wipe("c0");
        restored.start("c0");
        restored.awaitReady();
      }

      assertThat(restored.any().status().join().clusterId()).isNotNull().isNotEqualTo("test");
      for (String id : finished) {
        Reply.Found before = old.ask(Request.Get.now(key(id)));
        // Remarks are what one leader remembers, and are never logged.
        assertThat(restored.ask(Request.Get.now(key(id))))
            .extracting(Reply.Found::submission, Reply.Found::progress, Reply.Found::steps)
            .containsExactly(before.submission(), before.progress(), before.steps());
      }
      restored.ask(new Request.Decide(key("open"), "ok", true, "", "test"));
      TestCluster.await(
          "the hold", () -> phase(restored) instanceof Phase.Held ? null : phase(restored));
      assertThat(old.tools.pages("open")).isZero();

      restored.change(new Change.ReleaseWrites(Level.CLUSTER));
      TestCluster.await(
          "the doubt", () -> phase(restored) instanceof Phase.Doubting ? null : phase(restored));
      assertThat(old.tools.pages("open")).isZero();

      String step = ((Phase.Doubting) phase(restored)).step();
      restored.ask(new Request.Resolve(key("open"), step, 1, null, false, "test"));
      TestCluster.await(
          "the end", () -> phase(restored) instanceof Phase.Ended ? null : phase(restored));
      assertThat(old.tools.pages("open")).isOne();
    }
  }

  private void assertDamageIsRefused(Path file, TestCluster cluster) throws IOException {
    byte[] whole = Files.readAllBytes(file);
    Path half = Files.write(directory.resolve("half.zip"), Arrays.copyOf(whole, whole.length / 2));
    Path text = Files.writeString(directory.resolve("notes.txt"), "not a backup");
    NodeConfig first = cluster.configs().getFirst();

    assertThatThrownBy(
            () -> Coordinator.restore(first, cluster.contacts(), new BackupFile(half), 0))
        .hasMessageContaining("damaged or incomplete");
    assertThatThrownBy(
            () -> Coordinator.restore(first, cluster.contacts(), new BackupFile(text), 0))
        .hasMessageContaining("is not a Forkline backup");
  }

  private static Phase phase(TestCluster cluster) {
    return cluster.ask(Request.Get.now(key("open"))).progress().phase();
  }
}
