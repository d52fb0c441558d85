package dev.forkline.replication;

import static org.apache.ratis.proto.RaftProtos.LogEntryProto.LogEntryBodyCase.STATEMACHINELOGENTRY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.wire.Message;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** The most complete log is with a node that the other logs do not name, or name no more. */
class MoveElectionTest extends ClusterStory {
  /** Only b and d are left, and b still takes a, b and c for the members. */
  private void moveWithoutB() throws Exception {
    cluster.found("a", "b", "c");
    cluster.start("d");
    cluster.wires.isolate("b");
    cluster.changeMembers("a", "b", "d");
    cluster.commit("moved");
    cluster.await("d to have it", () -> cluster.ledger("d").entries().contains("moved"));
    cluster.kill("a", "c");
    cluster.wires.heal();
  }

  @Test
  void aMemberThatMissedTheMoveElectsTheNewcomer() throws Exception {
    moveWithoutB();

    cluster.assertNothingLost("b", "d");
  }

  @Test
  void aVoteForAStrangerIsTheOnlyOneInItsTermAndGoesToNoShorterLog() throws Exception {
    var granted = new AtomicReference<RequestVoteRequestProto>();
    moveWithoutB();
    cluster.wires.drop(call -> call.request() instanceof Message.Append);
    cluster.wires.add(
        (call, delivery) -> {
          Message.Reply reply = delivery.deliver();
          if (call.isRealVote() && reply instanceof Message.Ballot ballot && ballot.granted()) {
            granted.set(((Message.Vote) call.request()).raft());
            cluster.wires.isolate("d");
          }
          return reply;
        });
    cluster.await("b's vote", () -> granted.get() != null);
    RequestVoteRequestProto vote = granted.get();

    assertThat(cluster.status("b").term()).isGreaterThanOrEqualTo(vote.getCandidateTerm());
    assertThat(cluster.files("b", "raft-meta").getFirst()).content().contains("votedFor=d");
    assertThat(grants("a", vote)).as("a member, in that term").isFalse();
    assertThat(grants("e", vote)).as("another stranger, in that term").isFalse();
    var later = vote.toBuilder().setCandidateTerm(vote.getCandidateTerm() + 9);
    assertThat(grants("e", later.clearCandidateLastEntry().build())).as("an empty log").isFalse();
  }

  private boolean grants(String candidate, RequestVoteRequestProto vote) throws Exception {
    var request = vote.toBuilder();
    request.getServerRequestBuilder().setRequestorId(ByteString.copyFromUtf8(candidate));
    var reply =
        cluster.wires.send("d", cluster.members("b").getFirst(), new Message.Vote(request.build()));
    return ((Message.Ballot) reply).granted();
  }

  @Test
  void aNewcomerThatAloneHasItsAdmissionAfterAPowerCutIsElected() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.awaitNoLag("a");
    Path before = cluster.copyDisk("a");
    cluster.start("d");
    cluster.wires.drop(call -> call.admits("d") && !call.to().equals("d"));
    cluster.wires.drop(call -> call.request() instanceof Message.Vote);
    cluster.beginChange(
        "a", cluster.members("a", "b", "c", "d"), () -> cluster.status("a").members().size() == 4);
    cluster.await("d to be admitted", () -> cluster.status("d").members().size() == 4);

    cluster.kill("a", "b", "c", "d");
    cluster.rollBack("a", before);
    cluster.wires.heal();
    cluster.start("d", "b", "c");
    cluster.awaitWaiting("b", "an answer from a");
    cluster.assertStays("nobody leads", () -> cluster.leaders().isEmpty());
    cluster.start("a");

    cluster.assertNothingLost("a", "b", "c", "d");
  }

  /** It could not stand, and after a power cut all would owe what only it had. */
  @Test
  void aMemberIsNotTheFirstToLearnThatItLeaves() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.awaitNoLag("a");
    Path before = cluster.copyDisk("a");
    cluster.wires.drop(call -> call.to().equals("b") && call.carriesEntries());
    cluster.wires.drop(call -> call.request() instanceof Message.Vote);
    cluster.logJointEntry("a", "b");
    cluster.assertStays("b lacks it", () -> cluster.status("b").members().size() == 3);

    cluster.kill("a", "b", "c");
    cluster.rollBack("a", before);
    cluster.wires.heal();
    cluster.start("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }

  @Test
  void aMemberLearnsThatItHasLeftThoughTheOthersDidNotNeedIt() throws Exception {
    cluster.electionMillis = 2_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    var told = new AtomicBoolean();
    cluster.wires.watcher =
        call -> told.compareAndSet(false, call.to().equals("c") && call.admits("a"));

    cluster.changeMembers("a", "b");

    cluster.await("c to be told", told::get);
  }

  @Test
  void aFormerMemberWithALaterTermIsTakenBack() throws Exception {
    cluster.found("a", "b", "c");
    cluster.wires.isolate("c");
    cluster.changeMembers("a", "b");
    var vote = RequestVoteRequestProto.newBuilder().setCandidateTerm(500);
    vote.getServerRequestBuilder()
        .setRequestorId(ByteString.copyFromUtf8("b"))
        .setReplyId(ByteString.copyFromUtf8("c"))
        .setRaftGroupId(cluster.raftGroup());
    cluster.wires.send("b", cluster.members("c").getFirst(), new Message.Vote(vote.build()));
    assertThat(cluster.status("c").term()).isEqualTo(500);
    cluster.wires.heal();
    cluster.wires.drop(call -> call.from().equals("c") && call.request() instanceof Message.Vote);

    cluster.changeMembers("a", "b", "c");

    cluster.assertNothingLost("a", "b", "c");
  }

  private void dropCAcrossAnElection() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    cluster.awaitNoLag("a");
    cluster.wires.drop(Wires.Call::carriesEntries);
    cluster.wires.drop(c -> c.request() instanceof Message.Vote && !c.from().equals("a"));
    Ledger a = cluster.ledger("a");
    cluster.logJointEntry("a", "b");
    a.log.resign(a.term);
    cluster.await("a to drop c", () -> cluster.status("a").members().size() == 2);
    cluster.wires.heal();
  }

  @Test
  void aQuietGroupDoesNotWaitForAMemberThatLeftAcrossAnElection() throws Exception {
    dropCAcrossAnElection();
    cluster.changeMembers("a", "b");
    cluster.replaced.add("c");
    cluster.kill("c");
    cluster.await("a record after the members", this::logGoesOnPastTheMembers);

    cluster.restart("a", "b");

    cluster.assertNothingLost("a", "b");
    assertThat(cluster.ledger("b").entries()).allMatch(entry -> entry.startsWith("last"));
  }

  private boolean logGoesOnPastTheMembers() throws ReflectiveOperationException {
    Object division = cluster.inside("a", "supervisor", "trustFilter", "engine", "division");
    RaftLog log = ((RaftServer.Division) division).getRaftLog();
    return Stream.of(log.getEntries(0, log.getLastCommittedIndex() + 1))
        .anyMatch(entry -> entry.getLogEntryBodyCase() == STATEMACHINELOGENTRY);
  }

  @Test
  void aLeaderThatWasElectedInMidChangeLetsGoOfTheMemberThatLeft() throws Exception {
    dropCAcrossAnElection();
    cluster.commit("moved");

    cluster.await("c to be sent no more", () -> !cluster.status("a").lag().containsKey("c"));
    cluster.changeMembers("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
  }
}
