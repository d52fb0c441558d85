package dev.forkline.replication;

import static dev.forkline.replication.Cluster.succeeds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.GroupStatus.Role;
import dev.forkline.replication.wire.Message;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Node d takes the place of c, and something else goes wrong meanwhile. */
class ReplacementTest extends ClusterStory {
  /** Returns once a and b have logged that d is a member, which d has not heard. */
  private void admitDWithoutItsKnowledge() throws Exception {
    cluster.start("d");
    cluster.wires.drop(call -> call.to().equals("d") && call.admits("d"));
    cluster.await(
        "d to be admitted",
        () -> {
          cluster
              .latestLeader()
              .ifPresent(leader -> leader.log.changeMembers(cluster.members("a", "b", "d")));
          return knowsD("a") && knowsD("b");
        });
  }

  private boolean knowsD(String node) throws Exception {
    return cluster.status(node).members().containsAll(cluster.members("d"));
  }

  private void endTheTerm() throws Exception {
    var apart = cluster.wires.drop(call -> !(call.request() instanceof Message.Probe));
    cluster.await(
        "the leader to step down",
        () -> cluster.ledgers().stream().noneMatch(l -> l.log.status().role() == Role.LEADER));
    cluster.wires.remove(apart);
  }

  @Test
  void aLeaderThatCrashesAsADeadMembersSuccessorIsAdmittedComesBack() throws Exception {
    cluster.found("a", "b", "c");
    cluster.commit("before");
    cluster.kill("c");
    admitDWithoutItsKnowledge();

    cluster.kill("a");
    cluster.wipe("a");
    cluster.wires.heal();
    cluster.start("a");

    cluster.assertNothingLost("a", "b", "d");
  }

  @Test
  void aNewcomerVotesBeforeItHasHeardThatItIsAMember() throws Exception {
    cluster.found("a", "b", "c");
    admitDWithoutItsKnowledge();

    cluster.kill("c");
    endTheTerm();
    cluster.wires.heal();

    cluster.assertNothingLost("a", "b", "d");
  }

  @Test
  void aNewcomerKeepsItsOneVoteOnItsDisk() throws Exception {
    cluster.found("a", "b", "c");
    admitDWithoutItsKnowledge();
    cluster.kill("c");
    var voted = new AtomicLong();
    var rival = new AtomicReference<Message.Reply>();
    // Or a and b could end the election before d has been asked.
    cluster.wires.drop(call -> call.isRealVote() && !call.to().equals("d"));
    cluster.wires.drop(call -> call.to().equals("d") && call.request() instanceof Message.Append);
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.to().equals("d")
              && call.isRealVote()
              && reply instanceof Message.Ballot ballot
              && ballot.granted()) {
            voted.set(ballot.term());
            var request = ((Message.Vote) call.request()).raft().toBuilder();
            request.getServerRequestBuilder().setRequestorId(ByteString.copyFromUtf8("c"));
            rival.set(
                cluster.wires.send(
                    "a", cluster.members("d").getFirst(), new Message.Vote(request.build())));
          }
          return reply;
        });

    endTheTerm();
    cluster.await("d's vote", () -> rival.get() != null);

    assertThat(rival.get()).matches(r -> r instanceof Message.Ballot b && !b.granted());
    long promised = voted.get();
    cluster.restart("d");
    cluster.await("d to remember the term", () -> cluster.status("d").term() >= promised);
  }

  @Test
  void aPausedNewcomerHoldsUpNoCommitWhileADeadMemberIsReplaced() throws Exception {
    cluster.found("a", "b", "c");
    cluster.kill("c");
    admitDWithoutItsKnowledge();

    cluster.wires.isolate("d");

    cluster.assertNothingLost("a", "b");
  }

  @Test
  void twoDeadOfFiveAreReplaced() throws Exception {
    cluster.found("a", "b", "c", "d", "e");
    cluster.commit("before");
    cluster.kill("d", "e");

    cluster.start("f", "g");
    cluster.changeMembers("a", "b", "c", "f", "g");

    cluster.assertNothingLost("a", "b", "c", "f", "g");
  }

  /**
   * Ratis has a leader that is elected in mid-change name the new members alone. If that entry
   * never commits, its log must not tell a wiped replica that there is nobody else to ask.
   */
  @Test
  void aRemovalThatNeverCommittedSparesNoAnswer() throws Exception {
    cluster.electionMillis = 500;
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    cluster.wires.drop(call -> call.from().equals("a") && call.carriesEntries());
    var onlyA =
        cluster.wires.drop(c -> c.request() instanceof Message.Vote && !c.from().equals("a"));
    Ledger a = cluster.ledger("a");
    cluster.logJointEntry("a", "b");
    a.log.resign(a.term);
    cluster.await("a to drop c", () -> cluster.status("a").members().size() == 2);
    cluster.wires.isolate("a");
    cluster.wires.remove(onlyA);
    cluster.commit("on b and c");

    cluster.kill("b");
    cluster.wipe("b");
    cluster.wires.heal();
    cluster.wires.isolate("c");
    cluster.start("b");

    cluster.awaitWaiting("b", "an answer from c");
    cluster.assertStays("no leader", () -> !cluster.leaders().contains("a"));
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "c");
  }

  /** Nodes a and c have old disks, but only a is a member, so this is within the limit. */
  @Test
  void aReplacedReplicaDoesNotHelpAnOldDiskToResume() throws Exception {
    cluster.electionMillis = 1_000; // An answer that comes later than this would not count anyway.
    cluster.found("a", "b", "c");
    cluster.kill("a", "c");
    Path old = cluster.copyDisk("a");
    cluster.start("a", "c", "d");
    cluster.awaitReady("a", "c");
    cluster.kill("c");
    cluster.changeMembers("a", "b", "d");
    cluster.replaced.add("c");
    cluster.commit("step");
    cluster.kill("a");
    cluster.rollBack("a", old);

    cluster.wires.drop(call -> call.touches("b") || call.touches("d"));
    cluster.start("a", "c");
    cluster.awaitWaiting("c", "an answer from b");

    assertThat(succeeds(cluster.ledger("a").log.forceResume())).isFalse();
    assertThat(succeeds(cluster.ledger("c").log.forceResume())).isFalse();
    cluster.wires.heal();
    cluster.assertNothingLost("a", "b", "d");
  }
}
