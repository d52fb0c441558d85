package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.forkline.replication.wire.Message;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.Test;

/** How many records of a large entry go to a follower in one round trip. */
class LargeAppendTest extends ClusterStory {
  private static final int RECORD_BYTES = 512 << 10;
  private static final long ELECTION_MILLIS = 3_000;

  /** Commits entries of four records each, and gives the records in each request. */
  private List<Integer> recordsInRequests(int entries, long millisForEach) throws Exception {
    cluster.electionMillis = ELECTION_MILLIS;
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    var counts = new CopyOnWriteArrayList<Integer>();
    cluster.wires.add(
        (call, delivery) -> {
          if (call.request() instanceof Message.Append append && call.carriesEntries()) {
            counts.add(append.raft().getEntriesCount());
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millisForEach));
          }
          return delivery.deliver();
        });
    for (int i = 0; i < entries; i++) {
      cluster.commit(Integer.toString(i).repeat(4 * RECORD_BYTES));
    }
    cluster.assertNothingLost("a", "b", "c");
    return counts;
  }

  @Test
  void aFarFollowerGetsAWholeEntryAtOnce() throws Exception {
    assumeTrue(Runtime.getRuntime().maxMemory() >= 2L << 30, "a smaller heap sends less at once");

    assertThat(recordsInRequests(4, 80)).anyMatch(records -> records >= 4);
  }

  @Test
  void aFollowerOnANarrowLineGetsOneRecordAtATime() throws Exception {
    assertThat(recordsInRequests(1, 2 * ELECTION_MILLIS / 3)).containsOnly(1);
  }
}
