package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Signs;

/**
 * Holds confirmed calls back from a tool that keeps answering 429, so that they wait here, oldest
 * first, and not in ever longer pauses between retries.
 */
final class Refusals {
  private static final long MEMORY_MILLIS = 3_000;

  /** A few 429s, or a small share, may be about single calls and not about load. */
  private static final double ENOUGH = 20;

  private static final double ENOUGH_SHARE = 0.1;

  /** The limit stays this far above what the tool has taken, so that it can show it takes more. */
  private static final double HEADROOM = 1.02;

  private static final double GAIN = 0.02;

  private final Fading throttled = new Fading(MEMORY_MILLIS);
  private final Fading answered = new Fading(MEMORY_MILLIS);
  private double limit;
  private long throttledAt;

  void observe(Signs signs, int open, long now) {
    throttled.add(signs.throttled(), now);
    answered.add(signs.answered(), now);
    boolean many = throttled.get(now) >= Math.max(ENOUGH, ENOUGH_SHARE * answered.get(now));
    if (signs.throttled() > 0) {
      throttledAt = now;
      if (limit == 0 && many) {
        limit = open * HEADROOM + 1;
      } else if (limit > 0) {
        limit = Math.max(1, limit - 0.5 * Math.min(signs.throttled(), limit));
      }
    } else if (limit > 0 && signs.answered() > 0) {
      // Each answer adds a little, and more the longer that the tool has refused nothing.
      limit += signs.answered() * GAIN * (1 + (now - throttledAt) / 500.0);
    }
  }

  int limit(long now) {
    if (now - throttledAt > 10_000) {
      limit = 0;
    }
    return limit == 0 ? Quota.UNLIMITED : (int) Math.min(Quota.UNLIMITED, Math.ceil(limit));
  }
}
