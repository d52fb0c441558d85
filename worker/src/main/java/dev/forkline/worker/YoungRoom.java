package dev.forkline.worker;

/**
 * Says how large the heap should be beside what is live. Each young collection copies every open
 * call and kept result, so a busy worker needs them to be rare, and a quiet one needs no room.
 */
final class YoungRoom {
  /** The JVM's own, which leaves 40% of the old generation free. */
  private static final double LEAST_TIMES_LIVE = 1 / 0.6;

  private static final double MOST_TIMES_LIVE = 12;

  /**
   * Only what is filled of it takes memory, but the young generation is half as large. In an
   * overload, a larger one of those would stop the worker for much of the time that it may be
   * silent.
   */
  private static final double MOST_OLD_BYTES = 512 << 20;

  private static final double WANTED_SHARE = 0.005;
  private static final double HIGH_SHARE = 0.03;
  private static final int YOUNG_PER_FULL = 2;

  private double timesLive = LEAST_TIMES_LIVE;

  /**
   * Whether young collections have cost enough to pay for a full one, which alone can resize them.
   *
   * @param youngMillis what they took in the {@code millis} since the last full one
   * @param youngBytes the young generation's size
   */
  static boolean isCramped(long youngMillis, long millis, long fullMillis, long youngBytes) {
    return youngBytes < MOST_OLD_BYTES / 4
        && youngMillis > HIGH_SHARE * millis
        && youngMillis > YOUNG_PER_FULL * fullMillis;
  }

  /** How much of the old generation the next full collection should leave free. */
  int freePercentAfter(long youngMillis, long millis, long liveBytes) {
    double most = Math.clamp(MOST_OLD_BYTES / liveBytes, LEAST_TIMES_LIVE, MOST_TIMES_LIVE);
    double share = (double) youngMillis / Math.max(1, millis);
    timesLive = Math.clamp(timesLive * share / WANTED_SHARE, LEAST_TIMES_LIVE, most);
    return (int) Math.round(100 - 100 / timesLive);
  }
}
