package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Queued;
import dev.forkline.core.protocol.Outcome;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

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

  /** Any call has ended. One that was only given up may still be in the queue. */
  void ended(ServerCall call, @Nullable Outcome outcome, long tookMillis) {
    if (outcome instanceof Outcome.Succeeded) {
      dropSentBefore(call.sentAt - ORDER_MILLIS);
    }
    if (call.early && !MassTimeouts.mayLeaveWork(outcome, tookMillis)) {
      reads.remove(call);
    }
  }

  /** Forgets those of which even the longest time-out and its aftermath are over. */
  void expire(long now) {
    dropSentBefore(now - 2 * ServerGate.AFTERMATH_MILLIS);
  }

  private void dropSentBefore(long time) {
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
