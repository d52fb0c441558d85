package dev.forkline.coordinator.health;

/**
 * Whether a node has been behind its peers for long enough to give a shard away. Among many nodes
 * one is always behind for a moment, and a move puts its heir behind in turn.
 */
final class LastingDelay {
  private static final long PROOF_MILLIS = 10_000;

  /** A delay counts only if it is there for most of the time. */
  private static final int WEIGHT_OF_KEEPING_UP = 2;

  private long readAt;
  private long shards;
  private long behindMillis;

  /** Takes each reading. A shard that comes or goes calls for a new proof. */
  boolean isProven(boolean behind, long shardsLed, long now) {
    long passed = Math.min(now - readAt, HealthVerdict.MAX_READING_MILLIS);
    long next = behindMillis + (behind ? passed : -WEIGHT_OF_KEEPING_UP * passed);
    behindMillis = shardsLed == shards ? Math.clamp(next, 0, 2 * PROOF_MILLIS) : 0;
    readAt = now;
    shards = shardsLed;
    return behindMillis >= PROOF_MILLIS;
  }
}
