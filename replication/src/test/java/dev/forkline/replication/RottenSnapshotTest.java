package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot has damage that its machine does not notice. */
class RottenSnapshotTest extends ClusterStory {
  @BeforeEach
  void takeSnapshots() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 25);
    cluster.assertNothingLost("a", "b", "c");
  }

  private Path inSnapshot(String node, String name) throws Exception {
    return cluster.files(node, "group-0/snapshots/\\d+/files/" + name).getLast();
  }

  @ParameterizedTest
  @ValueSource(strings = {"entries", Ledger.TABLE})
  void aFlippedBitIsFoundAfterAStart(String name) throws Exception {
    cluster.kill("b");
    flipABit(inSnapshot("b", name));

    cluster.start("b");

    cluster.await("b to find it", () -> !cluster.files("b", "damaged/snapshots").isEmpty());
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aDamagedTableStopsNoReplicaThatTheGroupNeeds() throws Exception {
    cluster.wires.drop(
        call ->
            call.to().equals("c")
                && (call.carriesEntries() || call.request() instanceof Message.Offer));
    long onC = cluster.status("a").appliedIndex();
    cluster.commitMany("not on c", 25);
    cluster.await(
        "b's snapshot to pass c's log",
        () ->
            cluster.files("b", "snapshots/\\d+").stream()
                .anyMatch(dir -> Long.parseLong(dir.toFile().getName()) > onC + 10));
    cluster.kill("b");
    flipABit(inSnapshot("b", Ledger.TABLE));

    cluster.start("b");

    cluster.assertNothingLost("a", "b");
    cluster.assertStays("b goes on", () -> cluster.files("b", "damaged").isEmpty());
    cluster.wires.heal();
    cluster.await("b to be spared", () -> !cluster.files("b", "damaged/snapshots").isEmpty());
    cluster.assertNothingLost("a", "b", "c");
  }

  private static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 2] ^= 64;
    Files.write(file, bytes);
  }

  @Test
  void aLeaderThatCannotReadItsSnapshotGivesWay() throws Exception {
    cluster.kill("c");
    cluster.wipe("c");
    cluster.commitMany("x".repeat(300), 20);
    cluster.lead("a");
    cluster.await("the last snapshot", () -> cluster.files("a", "snapshots/[^/]*").size() == 1);
    Path table = inSnapshot("a", Ledger.TABLE);
    Files.delete(table);
    Files.createSymbolicLink(table, root); // It opens, and fails each read.

    Path damaged = cluster.dir("a").resolve("group-0/damaged");
    cluster.wires.drop(
        call ->
            call.from().equals("b")
                && call.request() instanceof Message.Vote
                && !Files.exists(damaged));
    cluster.lead("a");

    cluster.start("c");

    cluster.awaitReady("c");
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.files("a", "damaged/snapshots")).isNotEmpty();
  }
}
