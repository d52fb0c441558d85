package dev.forkline.coordinator.workers;

import java.util.Arrays;

/**
 * The network's part of the time to a worker and back. A queue delays an answer too, but unevenly,
 * so the estimate rises only to a time that most recent answers share. One thread feeds it.
 */
final class RoundTrip {
  private static final int SAMPLES = 6;

  /** A worker that gets no calls is still timed now and then, since it may have come nearer. */
  private static final int IDLE_BEATS = 60;

  private final long[] recentMillis = new long[SAMPLES];
  private int taken;
  private int beats;
  private volatile long millis;

  /** Counts a heartbeat, and says whether to time another trip. */
  boolean isDue(boolean inUse) {
    return ++beats % IDLE_BEATS == 0 || inUse || taken < SAMPLES;
  }

  void took(long tripMillis) {
    recentMillis[taken % SAMPLES] = tripMillis;
    taken = taken + 1 < 2 * SAMPLES ? taken + 1 : SAMPLES;
    long[] sorted = recentMillis.clone();
    Arrays.sort(sorted);
    boolean steady = 4 * (sorted[SAMPLES - 2] - sorted[0]) <= sorted[0];
    millis = steady ? sorted[0] : Math.min(millis, tripMillis);
  }

  /** Zero until it is known. */
  long millis() {
    return millis;
  }
}
