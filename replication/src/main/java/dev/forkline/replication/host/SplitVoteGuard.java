package dev.forkline.replication.host;

import java.util.function.LongSupplier;

/**
 * Keeps two replicas from splitting the vote, as they mostly would while answers are slow. One
 * gives way to the other, but only once a term, since that one may never stand.
 */
final class SplitVoteGuard {
  private final long waitMillis;
  private final LongSupplier clockMillis;
  private long yieldedTerm = -1;
  private long yieldedAt;
  private int asking;

  SplitVoteGuard(long waitMillis, LongSupplier clockMillis) {
    this.waitMillis = waitMillis;
    this.clockMillis = clockMillis;
  }

  /** This replica has given its pre-vote. {@code outranks} decides if it is asking for one too. */
  synchronized void supported(long term, boolean outranks) {
    if (term > yieldedTerm && (asking == 0 || outranks)) {
      yieldedTerm = term;
      yieldedAt = clockMillis.getAsLong();
    }
  }

  synchronized boolean givesWay(long term) {
    return term == yieldedTerm && clockMillis.getAsLong() - yieldedAt < waitMillis;
  }

  synchronized void beginAsking() {
    asking++;
  }

  synchronized void endAsking() {
    asking--;
  }
}
