package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpTest extends ClusterStory {
  private static final String ENTRY = "x".repeat(50_000);

  /** Node c then misses fifteen snapshots' worth of entries, which is less than the history. */
  private void loseCAfterALongHistory() throws Exception {
    cluster.snapshotEvery = 1_000; // Or 100 KB.
    cluster.found("a", "b", "c");
    cluster.commit("history".repeat(1_000_000));
    commitUntilLogsAreShort();
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");
    cluster.commitMany(ENTRY, 30);
  }

  private void commitUntilLogsAreShort() throws Exception {
    cluster.await(
        "the logs to be purged",
        () -> {
          cluster.commit(ENTRY);
          return cluster.logBytes("a") < 1_000_000 && cluster.logBytes("b") < 1_000_000;
        });
  }

  @Test
  void aFollowerThatMissedLessThanTheHistoryNeedsNoSnapshotWhoeverLeads() throws Exception {
    loseCAfterALongHistory();
    for (String leader : List.of("b", "a", "b")) {
      cluster.lead(leader);
      cluster.commitMany(ENTRY, 6);
    }

    cluster.wires.drop(call -> call.request() instanceof Message.Chunk);
    cluster.start("c");

    cluster.assertNothingLost("a", "b", "c");
    commitUntilLogsAreShort();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSnapshotIsOfferedFirstOnlyWhenEveryNodeReadsOffers(int format) throws Exception {
    cluster.format = format;
    cluster.snapshotEvery = 10;
    cluster.found("a", "b", "c");
    cluster.kill("c");
    cluster.commitMany("x".repeat(300), 40);
    cluster.await("a to purge", () -> cluster.files("a", "log_0-\\d+").isEmpty());
    cluster.await("b to purge", () -> cluster.files("b", "log_0-\\d+").isEmpty());
    cluster.wipe("c");
    var offered = new AtomicBoolean();
    cluster.wires.add(
        (call, delivery) -> {
          offered.compareAndSet(false, call.request() instanceof Message.Offer);
          return delivery.deliver();
        });

    cluster.start("c");

    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.ledger("c").snapshotsRestored).hasPositiveValue();
    assertThat(offered.get()).isEqualTo(format == 2);
  }
}
