package dev.forkline.coordinator.health;

/**
 * Whether a node has been alone without a lease for long enough to give its shards away. Leases
 * lapse together when the metadata group stalls, so at first a peer's word that it has one is old.
 */
final class LeaseLapse {
  private static final long NEWS_MILLIS = 2_000;

  private long aloneSince = Long.MAX_VALUE;

  /** Takes each reading. */
  boolean lasts(boolean seemsAlone, long now) {
    aloneSince = seemsAlone ? Math.min(aloneSince, now) : Long.MAX_VALUE;
    return seemsAlone && now - aloneSince >= NEWS_MILLIS;
  }
}
