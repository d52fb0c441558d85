package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.clock.ClusterClock;
import org.jspecify.annotations.Nullable;

/** Remembers for a while that a leader of one shard met a bug on this node. */
final class Mishap {
  static final String WHAT = "Its leader met a bug. That coordinator's log has the details.";

  private static final long REMEMBERED_MILLIS = 60_000;
  private static final long PAUSE_MILLIS = 5_000;

  private volatile long until = Long.MIN_VALUE;

  /**
   * Returns how long to keep the lead. A bug that comes back is likely to lie in what is logged,
   * and every next leader would start the shard's reads again before it met it too.
   */
  long note() {
    long pause = recent() == null ? 0 : PAUSE_MILLIS;
    until = ClusterClock.monotonicMillis() + REMEMBERED_MILLIS;
    return pause;
  }

  /** In words for an operator; null if there has been none lately. */
  @Nullable String recent() {
    return ClusterClock.monotonicMillis() < until ? WHAT : null;
  }
}
