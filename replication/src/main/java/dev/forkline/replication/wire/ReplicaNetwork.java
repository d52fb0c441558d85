package dev.forkline.replication.wire;

import dev.forkline.replication.Member;
import java.io.IOException;

/** How a node reaches the others. Tests wrap it to lose, hold and repeat messages. */
public interface ReplicaNetwork {

  /** Blocks for the reply. An interrupt ends the wait at once. */
  Message.Reply call(Member to, int group, Message.Request request, long timeoutMillis)
      throws IOException;
}
