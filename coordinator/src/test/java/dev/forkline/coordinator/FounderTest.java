package dev.forkline.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.coordinator.backup.BackupFile;
import dev.forkline.coordinator.backup.Manifest;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Status;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator that founds a cluster alone, empty or from a backup. */
@Timeout(120)
class FounderTest {
  private final Path directory;
  @AutoClose private final TestCluster cluster;
  private final NodeConfig config;
  private final List<Contact> alone;

  FounderTest(@TempDir Path directory) throws IOException {
    this.directory = directory;
    cluster = new TestCluster(directory, 4);
    config = cluster.configs().getFirst();
    alone = List.of(Contact.of(config));
  }

  @Test
  void itsClusterFormsThoughItsPeersNameANodeThatIsYetToStart() throws IOException {
    cluster.seed("c0", "c0", "c1", "c2");
    Coordinator.found(cluster.configs().getFirst(), new Founding("test", alone, 1, 3));

    for (String id : List.of("c0", "c1", "c2")) {
      cluster.start(id);
    }

    cluster.awaitReady();
    assertThat(cluster.node("c1").parts.metadata.requireTopology().staying()).hasSize(3);
  }

  @Test
  void itAnswersNothingFromOneDiskWhileItSpreads() throws IOException {
    cluster.seed("c0", "c0");
    Coordinator.found(cluster.configs().getFirst(), new Founding("test", alone, 12, 3));
    cluster.start("c0");
    cluster.awaitReady();
    cluster.defineRunbook(
        "ask", "{\"id\": \"ok\", \"approval\": {\"message\": \"Go?\"}}", Map.of());
    cluster.ask(TestCluster.submission("a", "ask"));
    cluster.ask(TestCluster.untilNot(Status.RUNNING, "a"));
    cluster.stop("c0");
    cluster.seed("c0", "c0", "c1");
    RunningCoordinator founder = cluster.start("c0");
    cluster.start("c1");
    TestCluster.await(
        "the metadata", () -> founder.parts.metadata.topology() == null ? "none" : null);

    var copiesAtTheAnswer =
        founder
            .ask(Request.Get.now(TestCluster.key("a")), 60_000)
            .thenApply(
                _ ->
                    founder.parts.host.logs().stream()
                        .map(log -> log.status().members().size())
                        .toList());
    assertThat(copiesAtTheAnswer.join()).containsOnly(2);
  }

  @Test
  void aJoinerWaitsForAsManyCopiesAsTheFounderDoes() throws IOException {
    cluster.seed("c1", "c0");
    Coordinator.found(config, new Founding("test", alone, 1, 5));
    for (String id : List.of("c0", "c2", "c3")) {
      cluster.start(id);
    }
    RunningCoordinator joiner = cluster.start("c1");

    TestCluster.await(
        "c1 to join",
        () -> {
          Topology known = joiner.parts.metadata.topology();
          return known != null && known.staying().contains("c1") ? null : "not yet";
        });

    assertThat(joiner.parts.metadata.requireTopology().commitsSafely(3, 1)).isFalse();
  }

  @Test
  void itGivesWorkersNoListOfItsOwnWhileItWaits() throws Exception {
    Coordinator.found(config, new Founding("test", alone, 1, 3));
    RunningCoordinator founder = cluster.start("c0");
    var worker =
        new NodeConfig(
            "w0", "a", config.coordinators(), config.token(), null, new NodeConfig.Worker(null, 1));

    try (var _ = Worker.start("w0", worker, new Secrets(null, Map.of()))) {
      awaitWorker(founder);
      awaitWorker(cluster.start("c1"));
    }
  }

  @Test
  void twoRestoresOfOneBackupAreTwoClusters() throws IOException {
    Path backup = backupOf(1);

    assertThat(restore(backup, "first", 1)).isNotEqualTo(restore(backup, "second", 2));
  }

  @Test
  void aRestoreThatFailsHalfWayCanBeFollowedByAnother() throws IOException {
    Path lacksAShard = backupOf(2);
    assertThatThrownBy(() -> restore(lacksAShard, "data", 1)).isInstanceOf(IOException.class);

    assertThat(restore(backupOf(1), "data", 2)).isNotEmpty();
  }

  @Test
  void aRestoreThatWasKilledStartsNoNodeAndCanBeRunAgain() throws IOException {
    restore(backupOf(1), "c0", 1);
    Files.createFile(directory.resolve("c0/restoring"));

    assertThatThrownBy(() -> cluster.start("c0")).hasMessageContaining("cut short");
    assertThat(restore(backupOf(1), "c0", 2)).isNotEmpty();
  }

  @Test
  void aRestoreIsRefusedWhileTheOldClusterAnswersToATokenThatItsBackupNeverKnew()
      throws IOException {
    Path backup = backupOf(1);
    Coordinator.found(config, new Founding("old", alone, 1, 3));
    Coordinator.requireStopped(config, new BackupFile(backup), Duration.ofMillis(100));
    cluster.start("c0");

    assertThatThrownBy(
            () -> Coordinator.requireStopped(config, new BackupFile(backup), Duration.ofMinutes(1)))
        .hasMessageContaining("Coordinator c0", "is running");
  }

  @Test
  void aRestoreThatCannotFitIsRefusedBeforeItUnpacksAnything() throws IOException {
    Path backup = backupOf(1);
    try (var sparse = new RandomAccessFile(backup.toFile(), "rw")) {
      sparse.setLength(directory.toFile().getTotalSpace() + 1);
    }

    assertThatThrownBy(() -> restore(backup, "data", 1)).hasMessageContaining("MiB free");
    assertThat(directory.resolve("data/replication")).doesNotExist();
  }

  @Test
  void theRestoresHoldTellsOfTheOneThatItReplaces() {
    var topology = new Founding("old", alone, 1, 1).topology();
    var freeze = Command.of("root", 0, new Change.HoldWrites(Level.CLUSTER, "change freeze"));
    var old = Metadata.founding(topology, CatalogState.initial().apply(freeze).state());

    assertThat(new Manifest(0, 0, "", old).restoredAs(topology).catalog().holds())
        .singleElement()
        .satisfies(hold -> assertThat(hold.reason()).contains("Restored", "change freeze"));
  }

  private static void awaitWorker(RunningCoordinator node) {
    TestCluster.await(
        node.id() + " to hear the worker",
        () -> node.parts.status().workers().isEmpty() ? "none" : null);
  }

  /** Returns the new cluster's id. */
  private String restore(Path backup, String into, long now) throws IOException {
    try (var data = new DataDirectory(directory.resolve(into))) {
      data.restore(config, alone, new BackupFile(backup), now);
      return requireNonNull(data.founding()).topology().clusterId();
    }
  }

  /** It has a file of the first shard only. */
  private Path backupOf(int shards) throws IOException {
    var old =
        Metadata.founding(new Founding("old", alone, shards, 1).topology(), CatalogState.initial());
    Path file = directory.resolve(shards + ".zip");
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      zip.putNextEntry(new ZipEntry("manifest"));
      zip.write(Codec.encode(new Manifest(0, 1, "", old)));
      zip.putNextEntry(new ZipEntry("shard-0/CURRENT"));
    }
    return file;
  }
}
