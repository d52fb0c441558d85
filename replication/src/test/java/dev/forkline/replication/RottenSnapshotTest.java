package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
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
    try (var file = new RandomAccessFile(inSnapshot("b", name).toFile(), "rw")) {
      file.seek(file.length() - 2);
      int sound = file.read();
      file.seek(file.length() - 2);
      file.write(sound ^ 64);
    }

    cluster.start("b");

    cluster.await("b to find it", () -> !cluster.files("b", "damaged/snapshots").isEmpty());
    cluster.assertNothingLost("a", "b", "c");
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

    cluster.start("c");

    cluster.awaitReady("c");
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.files("a", "damaged/snapshots")).isNotEmpty();
  }
}
