package dev.forkline.coordinator.health;

import java.util.Collection;

/**
 * Whether a node that has no lease on the metadata would do better to give its shards away. Where
 * all are overloaded, leases lapse everywhere and in turn, and each move only adds work.
 */
final class LeaseLapse {
  /** Leases end together, so until then a peer's word that it has one may just be old. */
  private static final long NEWS_MILLIS = 2_000;

  /** A peer that is short of room still does better than a node that releases no write at all. */
  private static final long STRAINED_PATIENCE_MILLIS = 5_000;

  private long aloneSince = Long.MAX_VALUE;

  /** Takes each reading. A node that hears no peer at all is likely to be the one cut off. */
  boolean isOwnFault(Vitals own, Collection<Vitals> peers, long now) {
    if (own.leased() || (!peers.isEmpty() && peers.stream().noneMatch(Vitals::leased))) {
      aloneSince = Long.MAX_VALUE;
      return false;
    }
    aloneSince = Math.min(aloneSince, now);
    long able = peers.stream().filter(peer -> peer.leased() && peer.hasRoom()).count();
    boolean overload = !own.hasRoom() && 2 * able < Math.max(1, peers.size());
    return now - aloneSince >= (overload ? STRAINED_PATIENCE_MILLIS : NEWS_MILLIS);
  }
}
