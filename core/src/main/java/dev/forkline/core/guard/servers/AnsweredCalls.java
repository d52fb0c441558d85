package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Census;
import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts, for each tick of the ledger's clock, the answered calls of this node that their server
 * surely had open then. A {@link ProvedLoad} adds up those of all nodes.
 */
final class AnsweredCalls {
  /** The least share of a call's time that must be sure, for the count to do it justice. */
  private static final double MOST = 0.9;

  /** By how much the count changes at each tick. */
  private final NavigableMap<Long, Integer> changes = new TreeMap<>();

  // How far the ledger's clock is ahead of this node's, at the least and at the most.
  private long leastAhead;
  private long mostAhead;
  private boolean compared;

  /** The ledger's clock showed {@code theirs} at some moment between these two times. */
  void compareClocks(long askedAt, long theirs, long now) {
    leastAhead = theirs - now;
    mostAhead = theirs - askedAt;
    compared = askedAt <= now;
  }

  /**
   * Adds a call that took so long, some time between its leave and now. Returns false if it was too
   * quick, or too long on its way, to be counted well.
   */
  boolean add(long letGoAt, long tookMillis, long now) {
    long took = Math.min(tookMillis, now - letGoAt); // An earlier leader may have sent it.
    long from = now - took + mostAhead;
    long until = letGoAt + took + leastAhead;
    long first = Math.ceilDiv(from, ProvedLoad.TICK_MILLIS);
    long end = Math.ceilDiv(until, ProvedLoad.TICK_MILLIS);
    if (!compared || first >= end) {
      return false;
    }
    changes.merge(first, 1, Integer::sum);
    changes.merge(end, -1, Integer::sum);
    return until - from >= Math.max(ProvedLoad.TICK_MILLIS, MOST * (now - letGoAt));
  }

  /** The next ledger may have another clock. */
  void forget() {
    changes.clear();
    compared = false;
  }

  /** Those that have been added since the last time. */
  Census take(long now) {
    var open = new ArrayList<Integer>(0);
    long end = changes.isEmpty() ? 0 : changes.lastKey();
    long first = changes.isEmpty() ? 0 : Math.max(changes.firstKey(), end - ProvedLoad.TICKS);
    int count = changes.headMap(first).values().stream().mapToInt(change -> change).sum();
    for (long tick = first; tick < end; tick++) {
      count += changes.getOrDefault(tick, 0);
      open.add(count);
    }
    changes.clear();
    return new Census(now, first, open);
  }
}
