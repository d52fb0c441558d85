package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.host.Hosts;
import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.wire.Message;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** A replica's own lead must not write its log while another leader's entries are on their way. */
@SuppressWarnings("NullAway.Init") // Each test begins by finding its leader.
class LeadDuringAppendTest extends ClusterStory {
  private Engine a;
  private long laterTerm;

  private void leadAlone() throws Exception {
    cluster.electionMillis = 600_000; // No timer runs out, and no disk is too slow.
    cluster.found("a");
    findTheLeader();
  }

  /** A leader that was a majority by itself could commit its last entry, and rightly keep it. */
  private void leadWithoutAMajority() throws Exception {
    for (String node : List.of("a", "c")) {
      Hosts.found(cluster.dir(node), Cluster.GROUP, cluster.members("a", "c"));
    }
    cluster.start("c"); // Its timer brings the first election.
    cluster.electionMillis = 30_000; // Long enough for a to go on leading without c.
    cluster.start("a");
    cluster.lead("a");
    cluster.kill("c");
    findTheLeader();
  }

  private void findTheLeader() throws ReflectiveOperationException {
    a = (Engine) cluster.inside("a", "supervisor", "trustFilter", "engine");
    laterTerm = a.term() + 10;
  }

  @Test
  void aDeposedLeadersLastEntryDoesNotMakeItForgetTheNewMembers() throws Exception {
    leadWithoutAMajority();
    var request = entryThatAdmits("b");
    var append = new FutureTask<>(() -> a.onAppend(request));

    synchronized (division()) {
      Thread appending = Thread.ofPlatform().daemon().start(append);
      cluster.await("the request to be with Ratis", () -> isIn("appendEntriesAsync", appending));
      var _ = a.append(a.term(), new byte[] {1});
      assertThat(a.last().index()).isEqualTo(request.getEntries(0).getIndex());
    }

    assertThat(append.get()).isInstanceOf(Message.Appended.class);
    assertThat(a.roster().includes("b")).isTrue();
  }

  /** It could win first, and the entry would then overwrite the start of its own term. */
  @Test
  void aFollowerDoesNotStandWhileAnEntryIsAboutToBeWritten() throws Exception {
    leadAlone();
    assertThat(a.onAppend(entryThatAdmits("b"))).isInstanceOf(Message.Appended.class);
    var request = entryThatAdmits("c");
    var append = new FutureTask<>(() -> a.onAppend(request));

    try (var _ = ((RaftLogBase) division().getRaftLog()).readLock()) {
      Thread appending = Thread.ofPlatform().daemon().start(append);
      cluster.await("the entry to have passed the check", () -> isIn("appendImpl", appending));
      assertThat(a.onTakeOver(a.orderToStand("b"))).isFalse();
    }

    assertThat(append.get()).isInstanceOf(Message.Appended.class);
    assertThat(a.onTakeOver(a.orderToStand("b"))).isTrue();
  }

  /** What b would send as the leader of a later term. */
  private AppendEntriesRequestProto entryThatAdmits(String node) throws Exception {
    var log = division().getRaftLog();
    var entry =
        log.get(a.membersIndex()).toBuilder().setTerm(laterTerm).setIndex(log.getNextIndex());
    entry
        .getConfigurationEntryBuilder()
        .addPeers(
            RaftPeerProto.newBuilder()
                .setId(ByteString.copyFromUtf8(node))
                .setAddress(cluster.members(node).getFirst().address())
                .setStartupRole(RaftPeerRole.FOLLOWER));
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(ByteString.copyFromUtf8("b"))
                .setReplyId(ByteString.copyFromUtf8("a"))
                .setRaftGroupId(cluster.raftGroup()))
        .setLeaderTerm(laterTerm)
        .setPreviousLog(log.getLastEntryTermIndex().toProto())
        .addEntries(entry)
        .build();
  }

  private RaftServer.Division division() throws ReflectiveOperationException {
    return (RaftServer.Division)
        cluster.inside("a", "supervisor", "trustFilter", "engine", "division");
  }

  private static boolean isIn(String method, Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(method));
  }
}
