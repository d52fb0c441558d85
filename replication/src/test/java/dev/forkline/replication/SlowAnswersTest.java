package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import dev.forkline.testkit.KnownBug;
import java.time.Duration;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.apache.ratis.thirdparty.com.google.common.util.concurrent.Uninterruptibles;
import org.junit.jupiter.api.Test;

/** Every answer takes longer than the longest election time-out, as on starved cores. */
class SlowAnswersTest extends ClusterStory {
  private void foundAndSlowDown(long millis) throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    slowDown(millis, _ -> true);
  }

  private void slowDown(long millis, Predicate<Wires.Call> which) {
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(which.test(call) ? millis : 0));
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

  @Test
  void aCandidateStandsOnTheAnswerToItsFirstPreVote() throws Exception {
    cluster.electionMillis = HostConfig.Tuning.DEFAULT.electionMillis();
    var votes = new CopyOnWriteArrayList<Wires.Call>();
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (reply instanceof Message.Ballot ballot && ballot.granted()) {
            votes.add(call);
          }
          return reply;
        });
    foundAndSlowDown(1_000);
    votes.clear();

    cluster.kill("a");
    cluster.commit("after");

    String first = votes.stream().filter(Wires.Call::isRealVote).findFirst().orElseThrow().from();
    assertThat(votes.stream().takeWhile(call -> !call.isRealVote()))
        .filteredOn(call -> call.from().equals(first))
        .hasSizeLessThan(2);
  }

  @Test
  void anHeirLeadsAfterItsFirstCallForVotes() throws Exception {
    cluster.electionMillis = HostConfig.Tuning.DEFAULT.electionMillis();
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    long term = cluster.status("a").term();
    cluster.wires.drop(call -> call.request() instanceof Message.Vote && !call.from().equals("b"));
    slowDown(1_000, call -> call.from().equals("b"));

    cluster.lead("b");

    assertThat(cluster.status("b").term()).isEqualTo(term + 1);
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
