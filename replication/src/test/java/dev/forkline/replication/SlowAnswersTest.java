package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import dev.forkline.testkit.KnownBug;
import java.time.Duration;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.Test;

/** Every answer takes longer than the longest election time-out, as on starved cores. */
class SlowAnswersTest extends ClusterStory {
  private void foundAndSlowDown(long millis) throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.wires.add(
        (_, delivery) -> {
          Message.Reply reply = delivery.deliver();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
          return reply;
        });
  }

  @Test
  void aDeadLeaderGetsASuccessorThatCommits() throws Exception {
    foundAndSlowDown(3 * Cluster.ELECTION_MILLIS);

    cluster.kill("a");

    cluster.commitMany("after", 3);
    cluster.assertNothingLost("b", "c");
  }

  @Test
  void aGroupThatHasCrashedRecovers() throws Exception {
    foundAndSlowDown(3 * Cluster.ELECTION_MILLIS);

    cluster.restart("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }

  /** The time-out is a real node's, and so is the delay, from the logs of starved fault runs. */
  @Test
  @KnownBug(value = "KN12", race = true)
  void aFailoverTakesAtMostFiveSeconds() throws Exception {
    cluster.electionMillis = HostConfig.Tuning.DEFAULT.electionMillis();
    foundAndSlowDown(1_000);

    long began = System.nanoTime();
    cluster.kill("a");
    cluster.commit("after");

    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Duration.ofSeconds(5));
  }
}
