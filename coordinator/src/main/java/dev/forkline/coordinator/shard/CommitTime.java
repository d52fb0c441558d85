package dev.forkline.coordinator.shard;

/**
 * How much longer a leader's commits take than they need to. The quickest of the last minute or so
 * shows what the disks and the network cost, and the rest is queueing.
 */
final class CommitTime {
  private static final long SPELL_MILLIS = 30_000;
  private static final long NONE = Long.MAX_VALUE;

  private long beganAt = NONE;
  private long lastMillis;
  private long spellEndsAt = Long.MIN_VALUE;
  private long quickest = NONE;
  private long quickestBefore = NONE;

  synchronized void began(long now) {
    beganAt = now;
  }

  synchronized void ended(long now) {
    lastMillis = now - beganAt;
    beganAt = NONE;
    if (now >= spellEndsAt) {
      spellEndsAt = now + SPELL_MILLIS;
      quickestBefore = quickest;
      quickest = NONE;
    }
    quickest = Math.min(quickest, lastMillis);
  }

  /** Of the commit that is under way or the last one, if that ended since the previous call. */
  synchronized long takeExcessMillis(long now) {
    long took = Math.max(lastMillis, beganAt == NONE ? 0 : now - beganAt);
    lastMillis = 0;
    return excess(took);
  }

  private long excess(long tookMillis) {
    return Math.max(0, tookMillis - Math.min(quickest, quickestBefore));
  }
}
