package dev.forkline.replication.ratis;

import dev.forkline.replication.Member;
import dev.forkline.replication.wire.Message;

/**
 * A time in which a follower has all that its leader could tell it. Only the two ends' timers need
 * news, so one message between two nodes can stand for the heartbeats of all such groups.
 */
public interface Lull {
  Member follower();

  /** What the follower must still agree with. */
  Message.Unchanged claim(int group);

  /** Once it is, it gets no more heartbeats. Must not block. */
  boolean isOver();

  /** The follower agreed. */
  void heard();

  /** It did not, or gave no answer. The group goes back to its own heartbeats at once. */
  void end();
}
