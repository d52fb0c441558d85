package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Queued;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * One node's early reads that may be waiting in a server's queue, or hold its last place. A server
 * that answers a later call has taken them up, and had a place to spare.
 */
final class QueuedEarlyReads {
  /** Calls that leave closer together, by different workers, may arrive in either order. */
  private static final long ORDER_MILLIS = 50;

  private final SequencedSet<ServerCall> reads = new LinkedHashSet<>(0);

  void add(ServerCall read) {
    reads.add(read);
  }

  void remove(ServerCall read) {
    reads.remove(read);
  }

  /** The server has answered this call. */
  void overtakenBy(ServerCall answered) {
    dropSentBefore(answered.sentAt - ORDER_MILLIS);
  }

  void dropSentBefore(long time) {
    while (!reads.isEmpty() && reads.getFirst().sentAt < time) {
      reads.removeFirst();
    }
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  Queued count() {
    int overdue = 0;
    for (ServerCall read : reads) {
      overdue += read.late ? 1 : 0;
    }
    return new Queued(reads.size(), overdue);
  }
}
