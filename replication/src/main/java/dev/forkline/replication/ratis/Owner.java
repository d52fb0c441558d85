package dev.forkline.replication.ratis;

import dev.forkline.replication.Member;
import dev.forkline.replication.recovery.Position;
import dev.forkline.replication.recovery.Roster;
import dev.forkline.replication.wire.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/** What an {@link Engine} needs from the replica that runs it. Ratis's threads make these calls. */
public interface Owner {
  /** A small request that has no answer by then has failed. */
  long LONGEST_ANSWER_MILLIS = 2_000;

  void apply(long index, ByteBuffer entry) throws IOException;

  void snapshot(Path directory) throws IOException;

  void verify(Path file) throws IOException;

  /** The machine's own bound on the log that a start must apply. */
  long maxReplayBytes();

  /** Comes before anything leaves the replica that rests on its term, or on what it has synced. */
  void promising(long term, Position synced) throws IOException;

  /** Throws if the replica may not lead. Ratis elects a sole member without asking for votes. */
  void checkMayLead();

  /** How long a sync usually takes on this node. Must not block. */
  long syncMillis();

  /** How long a majority of these members now takes to answer. Must not block. */
  long answerMillis(Roster roster);

  /** Whether a node can be reached by other means than its replicas. Must not block. */
  boolean hears(String node);

  /** Whether catching up must take no more room on this node's disk. */
  boolean isRoomScarce();

  /** Whether every node reads the messages of the second format. */
  boolean speaksSecondFormat();

  /** The role or the leader may be different now. Must not block. */
  void changed();

  /** The engine cannot go on. Must not block. */
  void failed(Throwable cause);

  Message.Reply call(Member to, Message.Request request) throws IOException;

  Message.Ballot askForVote(Member voter, RequestVoteRequestProto request) throws IOException;
}
