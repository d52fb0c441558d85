package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.host.Hosts;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Replicas that come back with less than they promised. */
class RecoveryTest extends ClusterStory {
  private static final Wires.Rule STARVE_C =
      Wires.dropping(call -> call.to().equals("c") && call.carriesEntries());

  /** Returns b's disk from before a and b alone committed "step". */
  private Path commitWithoutC() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("yesterday");
    cluster.kill("b");
    Path yesterday = cluster.copyDisk("b");
    cluster.start("b");
    cluster.awaitReady("b");
    cluster.wires.add(STARVE_C);
    cluster.commit("step");
    return yesterday;
  }

  private void assertNoLeaderAmong(String... nodes) throws Exception {
    cluster.await("any leader to step down", () -> noLeaderAmong(nodes));
    cluster.assertStays("no leader among " + List.of(nodes), () -> noLeaderAmong(nodes));
  }

  private boolean noLeaderAmong(String... nodes) {
    return cluster.leaders().stream().noneMatch(List.of(nodes)::contains);
  }

  @Test
  void anOldDiskAndALaggardElectNobodyWhileTheOnlyOtherCopyIsPaused() throws Exception {
    Path yesterday = commitWithoutC();
    cluster.kill("b");
    cluster.rollBack("b", yesterday);
    cluster.wires.isolate("a");
    cluster.wires.remove(STARVE_C);
    cluster.start("b");

    assertNoLeaderAmong("b", "c");
    cluster.awaitWaiting("b", "an answer from a");
    assertThat(cluster.status("b").role()).isEqualTo(Role.RECOVERING);

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aBoundReplicaVotesForNoLogThatLacksWhatItOwes() throws Exception {
    Path yesterday = commitWithoutC();
    cluster.kill("b");
    cluster.rollBack("b", yesterday);
    // From now on a answers polls, and does nothing else.
    cluster.wires.drop(call -> call.touches("a") && !(call.request() instanceof Message.Probe));
    cluster.wires.remove(STARVE_C);
    cluster.start("b");
    cluster.await(
        "b to be bound",
        () -> String.valueOf(cluster.status("b").waitingFor()).startsWith("entries"));

    assertNoLeaderAmong("b", "c");

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aDeposedLeaderCannotCommitWithAFollowerThatForgotItsSuccessor() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("b");
    Path yesterday = cluster.copyDisk("b");
    cluster.start("b");
    cluster.awaitReady("b");
    cluster.lead("a");
    // As if paused, a goes on believing that it leads: its followers only ever seem busy.
    var paused =
        cluster.wires.add(
            (call, delivery) -> {
              if (call.from().equals("a") && call.request() instanceof Message.Append) {
                return new Message.Busy();
              }
              return delivery.deliver();
            });
    var apart = cluster.wires.drop(call -> call.to().equals("a"));
    cluster.await("a successor", () -> !noLeaderAmong("b", "c"));
    cluster.commit("step");
    cluster.kill("b");
    cluster.rollBack("b", yesterday);
    cluster.wires.drop(call -> call.between("b", "c") || call.between("a", "c"));
    cluster.start("b");
    cluster.wires.remove(apart);
    cluster.await("b to run", () -> cluster.status("b").role() != Role.STOPPED);

    var stale = cluster.append(cluster.ledger("a"), "stale");
    cluster.wires.remove(paused);
    assertThat(succeeds(stale)).isFalse();
    cluster.awaitWaiting("b", "an answer from c");

    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aWipedFollowerIsRefilledByTheSameLeader() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 5);
    cluster.kill("b");
    cluster.wipe("b");
    cluster.start("b");
    cluster.awaitReady("b");
    cluster.kill("a");
    cluster.assertNothingLost("b", "c");
  }

  @Test
  void theLeaderForgetsWhatAWipedFollowerAcknowledged() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commitMany("entry", 5);
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");
    cluster.wipe("c");
    cluster.wires.add(STARVE_C);
    cluster.start("c");
    cluster.await(
        "the leader to see c's lag",
        () ->
            cluster.ledgers().stream()
                .anyMatch(ledger -> ledger.log.status().lag().getOrDefault("c", 0L) > 5));
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void afterAPowerCutTheGroupWaitsForAllAndResumesFromTheMostCompleteLog() throws Exception {
    commitWithoutC();
    cluster.kill("a", "b", "c");
    cluster.wires.heal();
    cluster.wipe("b");
    cluster.start("b", "c");
    assertNoLeaderAmong("b", "c");
    cluster.awaitWaiting("c", "an answer from a");

    cluster.start("a");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void twoThatRestartWhileTheThirdRunsOnResume() throws Exception {
    Path yesterday = commitWithoutC();
    cluster.kill("a", "b");
    cluster.wires.heal();
    cluster.rollBack("b", yesterday);
    cluster.start("a", "b");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aCopyFromJustAfterFoundingFoundsNothing() throws Exception {
    Hosts.found(cluster.dir("a"), Cluster.GROUP, cluster.members("a", "b", "c"));
    Path founded = cluster.copyDisk("a");
    cluster.found("a", "b", "c");
    cluster.commit("step");
    cluster.kill("a", "b", "c");
    cluster.rollBack("a", founded);
    cluster.start("a");
    cluster.awaitWaiting("a", "an answer from b and c");
    cluster.start("b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void wipedNodesHoldNoGroup() throws Exception {
    cluster.found("a");
    cluster.kill("a");
    cluster.wipe("a");
    cluster.start("a");
    assertThat(cluster.host("a").logs()).isEmpty();
  }

  @Test
  void theOperatorGoesOnWithoutADeadReplicaWhichLaterGivesUpWhatOnlyItHad() throws Exception {
    Path yesterday = commitWithoutC();
    cluster.await("a to apply it", () -> cluster.ledger("a").entries().contains("step"));
    cluster.wires.isolate("a");
    cluster.kill("b", "c");
    cluster.rollBack("b", yesterday);
    cluster.start("b");
    cluster.awaitWaiting("b", "an answer from a and c");
    assertThatThrownBy(cluster.ledger("b").log.forceResume()::join)
        .hasMessageContaining("majority");

    cluster.wires.heal();
    var gone = cluster.wires.isolate("a");
    cluster.start("c");
    cluster.awaitWaiting("b", "an answer from a");
    cluster.history.forgetFrom("step");
    cluster.acknowledged.remove("step");
    cluster.await("the order", () -> succeeds(cluster.ledger("b").log.forceResume()));
    cluster.assertNothingLost("b", "c");

    cluster.wires.remove(gone);
    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.ledger("a").entries()).doesNotContain("step");
  }

  /** Workers refuse a term below one that they have seen, and name calls by their terms. */
  @Test
  void aGroupThatResumesFromItsOnlySurvivorUsesNoTermAgain() throws Exception {
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("c");
    for (String node : List.of("b", "a", "b", "a")) {
      cluster.lead(node);
    }
    long lost = cluster.status("a").term();
    cluster.kill("a", "b");
    cluster.wipe("a");
    cluster.wipe("b");

    cluster.start("a", "b", "c");
    cluster.consent("a", "b");

    cluster.assertNothingLost("a", "b", "c");
    assertThat(cluster.status("c").term()).isGreaterThan(lost);
  }

  @Test
  void oneOfFiveRecoversWhileAnotherIsDead() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    cluster.commit("step");
    cluster.kill("d", "e");
    cluster.wipe("d");
    cluster.start("d");
    cluster.awaitReady("d");
    cluster.kill("a");
    cluster.assertNothingLost("b", "c", "d");
  }

  @Test
  void aVoteIsNotCountedIfItsVoterRestartsBeforeTheMajorityIsComplete() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    var ballotsFromB = new AtomicLong();
    // Only c campaigns, and only b and d hear it. Each ballot from b shows another incarnation.
    cluster.wires.add(
        (call, delivery) -> {
          if (!(call.request() instanceof Message.Vote)) {
            return delivery.deliver();
          }
          if (call.between("c", "d") && call.from().equals("c")) {
            return delivery.deliver();
          }
          if (call.between("c", "b")
              && call.from().equals("c")
              && delivery.deliver() instanceof Message.Ballot ballot) {
            long incarnation = call.isRealVote() ? ballotsFromB.incrementAndGet() : 0;
            return new Message.Ballot(ballot.granted(), ballot.term(), incarnation);
          }
          throw new IOException("dropped");
        });
    cluster.await(
        "c to campaign",
        () -> {
          cluster.latestLeader().ifPresent(leader -> leader.log.transferLeadership("c"));
          return ballotsFromB.get() > 0;
        });
    assertNoLeaderAmong("c");
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c", "d", "e");
  }
}
