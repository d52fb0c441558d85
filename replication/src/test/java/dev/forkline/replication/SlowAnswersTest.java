package dev.forkline.replication;

import dev.forkline.replication.wire.Message;
import java.time.Duration;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.Test;

/** Every answer takes longer than the longest election time-out, as on starved cores. */
class SlowAnswersTest extends ClusterStory {
  private void foundAndSlowDown() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.wires.add(
        (_, delivery) -> {
          Message.Reply reply = delivery.deliver();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3 * Cluster.ELECTION_MILLIS));
          return reply;
        });
  }

  @Test
  void aDeadLeaderGetsASuccessorThatCommits() throws Exception {
    foundAndSlowDown();

    cluster.kill("a");

    cluster.commitMany("after", 3);
    cluster.assertNothingLost("b", "c");
  }

  @Test
  void aGroupThatHasCrashedRecovers() throws Exception {
    foundAndSlowDown();

    cluster.restart("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }
}
