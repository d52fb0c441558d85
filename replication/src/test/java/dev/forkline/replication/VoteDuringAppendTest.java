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

    cluster.await("a vote to overtake an append", () -> overtakes(b, log, heartbeat.build()));
  }

  /** False if one of Ratis's own threads asked for the log first, and so held the append back. */
  private boolean overtakes(Engine b, RaftLogBase log, AppendEntriesRequestProto heartbeat)
      throws Exception {
    long term = heartbeat.getLeaderTerm();
    var last = log.getLastEntryTermIndex();
    var entry = log.get(b.membersIndex()).toBuilder().setTerm(term).setIndex(last.getIndex() + 1);
    var request = heartbeat.toBuilder().setPreviousLog(last.toProto()).addEntries(entry).build();
    var vote =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from("c"))
            .setCandidateTerm(term + 1)
            .setCandidateLastEntry(last.toProto());
    var append = new FutureTask<>(() -> b.onAppend(request));

    boolean passedTheCheck;
    try (var _ = log.readLock()) { // This thread can still read the log, and nobody can write it.
      Thread appending = Thread.ofPlatform().daemon().start(append);
      cluster.await(
          "the append to wait for the log",
          () -> waitsIn(appending, "appendImpl") || waitsIn(appending, "readLock"));
      passedTheCheck = waitsIn(appending, "appendImpl");
      if (passedTheCheck) {
        assertThat(b.onVote(vote.build()).granted()).isTrue();
      }
    }

    Message.Reply reply = append.get();
    if (passedTheCheck) {
      assertThat(reply).isNotInstanceOf(Message.Appended.class);
    }
    return passedTheCheck;
  }

  private static boolean waitsIn(Thread thread, String method) {
    var frames =
        Arrays.stream(thread.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return frames.contains("park") && frames.contains(method);
  }

  private RaftRpcRequestProto from(String node) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(ByteString.copyFromUtf8(node))
        .setReplyId(ByteString.copyFromUtf8("b"))
        .setRaftGroupId(cluster.raftGroup())
        .build();
  }
}
