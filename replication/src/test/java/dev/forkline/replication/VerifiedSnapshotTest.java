package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.host.Hosts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** What goes into a snapshot. */
class VerifiedSnapshotTest extends ClusterStory {
  @Test
  void aSnapshotThatFailsItsMachinesCheckIsMadeAgainFromTheOneBefore() throws Exception {
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 15);
    cluster.lead("a");
    cluster.await("a snapshot", () -> !cluster.files("b", "snapshots/\\d+").isEmpty());
    Ledger b = cluster.ledger("b");
    var rotten = new AtomicBoolean(true);
    b.whenVerifying =
        () -> {
          if (rotten.getAndSet(false)) {
            throw new IOException("a table fails its checksum");
          }
        };

    cluster.commitMany("later", 25);

    cluster.await("b to start again", () -> b.snapshotsRestored.get() > 0 && !rotten.get());
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.files("b", "damaged/snapshots")).isEmpty();
  }

  @Test
  void aFirstStateTakesNoRoomOfItsOwn() throws Exception {
    Path state = Files.createDirectory(root.resolve("state"));
    Path entries = Files.writeString(state.resolve("entries"), "ledger\n");

    Hosts.found(cluster.dir("a"), Cluster.GROUP, cluster.members("a"), state);

    assertThat(Files.isSameFile(entries, cluster.files("a", "files/entries").getFirst())).isTrue();
  }
}
