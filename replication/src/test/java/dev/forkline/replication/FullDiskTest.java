package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Fills a real file system: {@code -DsmallDisk=DIR} names an empty one of about 64 MB. */
@EnabledIfSystemProperty(named = "smallDisk", matches = ".+")
class FullDiskTest {
  @TempDir Path roomy;
  private Path disk;

  @BeforeEach
  void useTheSmallDisk() throws IOException {
    disk = Files.createTempDirectory(Path.of(System.getProperty("smallDisk")), "test");
  }

  @AfterEach
  void emptyIt() throws IOException {
    FileUtils.deleteFully(disk);
  }

  /** Only c is on the small disk, which has room for one store and not for two. */
  private void foundWithALargeStore(Cluster cluster) throws Exception {
    cluster.disks.put("c", disk);
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.commit(Ledger.BULK);
    cluster.commitMany("before", 30);
    cluster.assertNothingLost("a", "b", "c");
  }

  /** The log is then too long to keep. */
  private void missMuch(Cluster cluster, String node) throws Exception {
    var away = cluster.wires.isolate(node);
    cluster.commitMany("x".repeat(300), 150);
    cluster.wires.remove(away);
  }

  @Test
  void aSnapshotThatDoesNotFitBesideTheOldStoreTakesItsPlace() throws Exception {
    try (var cluster = new Cluster(roomy)) {
      foundWithALargeStore(cluster);
      int restored = cluster.ledger("c").snapshotsRestored.get();

      missMuch(cluster, "c");

      cluster.assertNothingLost("a", "b", "c");
      assertThat(cluster.ledger("c").snapshotsRestored).hasValueGreaterThan(restored);
    }
  }

  @Test
  void aReplicaThatHasDroppedItsStoreIsNotWholeUntilItIsRefilled() throws Exception {
    try (var cluster = new Cluster(roomy)) {
      foundWithALargeStore(cluster);
      cluster.wires.drop(call -> call.request() instanceof Message.Chunk);

      missMuch(cluster, "c");

      cluster.await("c to drop its store", () -> cluster.ledger("c").entries().isEmpty());
      cluster.await("c to run", () -> cluster.status("c").role() != Role.STOPPED);
      assertThat(cluster.status("c").role()).isEqualTo(Role.RECOVERING);
    }
  }

  @Test
  void aSnapshotThatCannotFitIsNotBegunUntilItCan() throws Exception {
    try (var cluster = new Cluster(roomy)) {
      foundWithALargeStore(cluster);
      Path ballast = Files.write(disk.resolve("ballast"), new byte[12 << 20]);

      missMuch(cluster, "c");

      cluster.awaitWaiting("c", "room on the disk for a snapshot of 27 MiB");
      assertThat(cluster.ledger("c").entries()).contains("before0");
      Files.delete(ballast);
      cluster.assertNothingLost("a", "b", "c");
    }
  }

  @Test
  void aFullDiskClearsItselfOfWhatCanBeFetchedAgain() throws Exception {
    try (var cluster = new Cluster(roomy)) {
      foundWithALargeStore(cluster);
      cluster.kill("c");
      Path damaged = Files.createDirectories(cluster.dir("c").resolve("group-0/damaged"));
      assertThatThrownBy(() -> fill(damaged.resolve("old"))).hasMessageContaining("No space");

      cluster.start("c");

      cluster.assertNothingLost("a", "b", "c");
    }
  }

  @Test
  void aLogThatIsKeptForAnAbsentReplicaLeavesTheReserveFree() throws Exception {
    try (var cluster = new Cluster(roomy)) {
      // Each election adds an entry, and past 80 of them a log is purged whatever the room.
      cluster.countsEntries = false;
      foundWithALargeStore(cluster);
      // Followers keep only what their leader keeps.
      cluster.wires.drop(call -> call.from().equals("c") && call.request() instanceof Message.Vote);
      cluster.awaitNoLag("a");
      cluster.kill("b");
      cluster.ledger("c").whenVerifying = () -> LockSupport.parkNanos(100_000_000);

      cluster.commitMany("x".repeat(20_000), 58);
      // The log since the last snapshot but one always stays, and none begins during another.
      for (int last = 58; last < 60; last++) {
        awaitSnapshotOf(cluster, "c");
        cluster.commit("x".repeat(20_000) + last);
      }

      cluster.await("c to purge", () -> cluster.logBytes("c") < 200_000);
      assertThat(cluster.logBytes("a")).as("%s", cluster.status("a")).isGreaterThan(1_000_000);
    }
  }

  @Test
  void aFullDiskStopsAcknowledgementsUntilThereIsRoom() throws Exception {
    try (var cluster = new Cluster(disk)) {
      cluster.found("a", "b", "c");
      cluster.commit("before");
      Path ballast = disk.resolve("ballast");
      assertThatThrownBy(() -> fill(ballast)).hasMessageContaining("No space");

      assertThat(succeeds(cluster.append(cluster.ledger("a"), "x".repeat(4 << 20)))).isFalse();
      cluster.awaitWaiting("a", "room on the disk");
      cluster.awaitWaiting("b", "room on the disk");

      Files.delete(ballast);
      cluster.assertNothingLost("a", "b", "c");
    }
  }

  @Test
  void aMachineThatHasFilledTheDiskGivesUpItsWorkingFiles() throws Exception {
    try (var cluster = new Cluster(disk)) {
      cluster.found("a");
      cluster.commit("before");
      Path copies = Files.createFile(disk.resolve("copies"));
      var filled = new CompletableFuture<Boolean>();
      cluster.ledger("a").whenDiscarding =
          () -> {
            filled.join();
            Files.deleteIfExists(copies);
          };

      Throwable full = catchThrowable(() -> fill(copies));
      filled.complete(true);

      assertThat(full).hasMessageContaining("No space");
      cluster.await("the working files to go", () -> !Files.exists(copies));
      cluster.assertNothingLost("a");
    }
  }

  private static void awaitSnapshotOf(Cluster cluster, String node) throws Exception {
    long committed = cluster.status("a").appliedIndex();
    cluster.await(node + " to catch up", () -> cluster.status(node).appliedIndex() >= committed);
    Object publishing =
        cluster.inside(node, "supervisor", "trustFilter", "engine", "applier", "publishing");
    assertThat(succeeds((CompletableFuture<?>) publishing)).isTrue();
  }

  private static void fill(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      for (int megabytes = 0; megabytes < 256; megabytes++) {
        out.write(new byte[1 << 20]);
      }
    }
  }
}
