package dev.forkline.core.guard;

/**
 * Holds one node's confirmed calls back from a tool that keeps answering them with 429, so that
 * they wait here, oldest first, and not in ever longer pauses between retries. Only that tool's own
 * 429s count: what other namespaces meet at its server holds back nothing but guesses.
 */
final class Refusals {
  /** A few 429s, or a small share, may be about single calls and not about load. */
  private static final int MANY = 10;

  /**
   * What a 429 takes from the limit, and what an answer adds. They balance when one attempt in
   * three is refused, so a tool that refuses fewer than that whatever its load is not choked.
   */
  private static final double LOSS = 0.5;

  private static final double GAIN = 0.25;

  private static final long MEMORY_MILLIS = 3_000;

  private final FadingSum throttled = new FadingSum(MEMORY_MILLIS);
  private final FadingSum answered = new FadingSum(MEMORY_MILLIS);
  private final FadingSum answeredMillis = new FadingSum(MEMORY_MILLIS);
  private double limit;
  private long throttledAt;
  private boolean inTurn;

  void answered(long tookMillis, long now) {
    answered.add(1, now);
    answeredMillis.add((double) tookMillis, now);
    limit += limit(now) < Quota.UNLIMITED ? GAIN : 0;
  }

  void throttled(int open, long now) {
    throttled.add(1, now);
    if (limit(now) < Quota.UNLIMITED) {
      limit = Math.max(1, limit - LOSS);
    } else if (isFlood(open, now)) {
      limit = open + 1;
    }
    throttledAt = now;
  }

  /** The share must be beyond chance, or a cold start would choke a tool that refuses at random. */
  private boolean isFlood(int open, long now) {
    double refused = throttled.get(now);
    return refused >= MANY
        && refused - 2 * Math.sqrt(refused) >= GAIN / LOSS * (answered.get(now) + open);
  }

  /** How long a slot rests after a 429. Else the whole queue would rush through it. */
  long restMillis(long now) {
    double callMillis = answeredMillis.get(now) / Math.max(Double.MIN_NORMAL, answered.get(now));
    return Math.clamp((long) callMillis, Pacing.BUSY_MILLIS, 2 * MEMORY_MILLIS / 3);
  }

  /**
   * Asked once for each place. Down at one place, the 429s may be about the oldest calls and not
   * about load. So every other time it goes to the workflows in turn.
   */
  boolean givesNextPlaceInTurn(long now) {
    inTurn = !inTurn && limit(now) == 1;
    return inTurn;
  }

  /** It is lifted as soon as the 429s have stopped. */
  int limit(long now) {
    if (now - throttledAt > MEMORY_MILLIS) {
      limit = 0;
    }
    return limit == 0 ? Quota.UNLIMITED : (int) Math.min(Quota.UNLIMITED, Math.ceil(limit));
  }
}
