package dev.forkline.worker;

/**
 * Says how large the young generation should be. Each of its collections copies every open call and
 * kept result, so a busy worker needs them to be rare, and a quiet one needs no room.
 *
 * @param bytes its size since the last full collection, which alone can change that
 * @param share of the time since then, what its collections took
 * @param liveBytes about what the next full collection will leave
 */
record YoungRoom(long bytes, double share, long liveBytes, long heapLimitBytes) {
  private static final double WANTED_SHARE = 0.005;

  /**
   * In an overload, a larger one would stop the worker for much of the time that it may be silent.
   */
  private static final double MOST_BYTES = 256 << 20;

  private static final double MOST_TIMES_LIVE = 6;
  private static final int OLD_PER_YOUNG = 2;
  private static final int DEFAULT_FREE_PERCENT = 40;

  /** Whether it should be at least half as large again. */
  boolean isCramped() {
    return wantedBytes() > 1.5 * bytes;
  }

  /** The JVM sizes it by the old generation, of which only what is filled takes memory. */
  int freePercentOfOld() {
    double percent = 100 - 100 * liveBytes / (OLD_PER_YOUNG * wantedBytes());
    return (int) Math.round(Math.max(DEFAULT_FREE_PERCENT, percent));
  }

  private double wantedBytes() {
    double most = Math.min(MOST_BYTES, heapLimitBytes / (OLD_PER_YOUNG + 1.0));
    return Math.min(bytes * share / WANTED_SHARE, Math.min(most, MOST_TIMES_LIVE * liveBytes));
  }
}
