package dev.forkline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.replication.ratis.Engine;
import dev.forkline.replication.wire.Message;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** Ratis checks a leader's term under its lock, and appends the entries after it has let go. */
class VoteDuringAppendTest extends ClusterStory {
  /** Otherwise a would commit the entry with b, while b elects c, which lacks it. */
  @Test
  void anEntryThatAVoteOvertookIsNotAcknowledged() throws Exception {
    cluster.electionMillis = 1_000;
    cluster.found("a", "b", "c");
    cluster.assertNothingLost("a", "b", "c");
    cluster.kill("a", "c");
    var b = (Engine) cluster.inside("b", "supervisor", "trustFilter", "engine");
    var division =
        (RaftServer.Division)
            cluster.inside("b", "supervisor", "trustFilter", "engine", "division");
    var log = (RaftLogBase) division.getRaftLog();
    long term = b.term() + 10;
    var heartbeat =
        AppendEntriesRequestProto.newBuilder().setServerRequest(from("a")).setLeaderTerm(term);
    cluster.await("b to follow", () -> b.onAppend(heartbeat.build()) instanceof Message.Appended);
    var last = log.getLastEntryTermIndex();
    var entry = log.get(b.membersIndex()).toBuilder().setTerm(term).setIndex(last.getIndex() + 1);
    var request = heartbeat.setPreviousLog(last.toProto()).addEntries(entry).build();
    var vote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from("c"))
            .setCandidateTerm(term + 1)
            .setCandidateLastEntry(last.toProto());
    var append = new FutureTask<>(() -> b.onAppend(request));

    try (var _ = log.readLock()) { // This thread can still read the log, and nobody can write it.
      Thread appending = Thread.ofPlatform().daemon().start(append);
      cluster.await("the entry to have passed the check", () -> isAboutToWrite(appending));
      assertThat(b.onVote(vote.build()).granted()).isTrue();
    }

    assertThat(append.get()).isNotInstanceOf(Message.Appended.class);
  }

  private static boolean isAboutToWrite(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("appendImpl"));
  }

  private RaftRpcRequestProto from(String node) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(node))
        .setReplyId(ByteString.copyFromUtf8("b"))
        .setRaftGroupId(cluster.raftGroup())
        .build();
  }
}
