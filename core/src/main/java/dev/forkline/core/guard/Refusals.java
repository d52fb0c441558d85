package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Signs;

/**
 * Holds confirmed calls back from a tool that keeps answering 429, so that they wait here, oldest
 * first, and not in ever longer pauses between retries.
 */
final class Refusals {
  /** A few 429s, or a small share, may be about single calls and not about load. */
  private static final int MANY = 20;

  /**
   * What a 429 takes from the limit, and what an answer adds. They balance when one attempt in
   * three is refused, so a tool that refuses fewer than that whatever its load is not choked.
   */
  private static final double LOSS = 0.5;

  private static final double GAIN = 0.25;

  private static final long MEMORY_MILLIS = 3_000;

  /** A chance burst passes a limit by this share at most, and so waits that share of a call. */
  private static final double BURST = 0.1;

  private static final long BURST_MILLIS = 10_000;

  private final Fading throttled = new Fading(MEMORY_MILLIS);
  private final Fading answered = new Fading(MEMORY_MILLIS);
  private double limit;
  private long throttledAt;

  /** Takes in one gate's report. {@code open} is the whole cluster's. */
  void observe(Signs signs, int open, long now) {
    throttled.add(signs.throttled(), now);
    answered.add(signs.answered(), now);
    if (limit(now) < Quota.UNLIMITED) {
      limit = Math.max(1, limit + GAIN * signs.answered() - LOSS * signs.throttled());
    } else if (signs.throttled() > 0 && isFlood(open, now)) {
      limit = open + 1;
    }
    throttledAt = signs.throttled() > 0 ? now : throttledAt;
  }

  /** The share must be beyond chance, or a cold start would choke a tool that refuses at random. */
  private boolean isFlood(int open, long now) {
    double refused = throttled.get(now);
    return refused >= MANY
        && refused - 2 * Math.sqrt(refused) >= GAIN / LOSS * (answered.get(now) + open);
  }

  /** How many calls may wait below a found limit, since a burst's first 429 is seldom its last. */
  int burst(int found, long now) {
    boolean rare = throttled.get(now) < BURST * answered.get(now);
    return rare && now - throttledAt < BURST_MILLIS ? (int) (BURST * found) : 0;
  }

  /** It is lifted as soon as the 429s have stopped. */
  int limit(long now) {
    if (now - throttledAt > MEMORY_MILLIS) {
      limit = 0;
    }
    return limit == 0 ? Quota.UNLIMITED : (int) Math.min(Quota.UNLIMITED, Math.ceil(limit));
  }
}
