package dev.forkline.core.guard;

/** Counts one gate's calls, for people to read. No decision rests on it. */
final class GateCounts {
  private static final long RECENT_MILLIS = 30_000;
  private static final long THROTTLE_SHOWN_MILLIS = 5_000;

  long confirmed;
  long speculative;
  long wasted;
  long refused;
  long throttled;

  private final FadingSum recentlyNeeded = new FadingSum(RECENT_MILLIS);
  private final FadingSum recentlyWasted = new FadingSum(RECENT_MILLIS);
  private Throttle throttle = Throttle.NONE;
  private long refusedAt;

  void settled(boolean needed, long now) {
    (needed ? recentlyNeeded : recentlyWasted).add(1, now);
    wasted += needed ? 0 : 1;
  }

  void refused(Throttle reason, long now) {
    refused++;
    throttle = reason;
    refusedAt = now;
  }

  double waste(long now) {
    return recentlyWasted.get(now) / Math.max(1, recentlyNeeded.get(now));
  }

  Throttle throttle(long now) {
    return now - refusedAt < THROTTLE_SHOWN_MILLIS ? throttle : Throttle.NONE;
  }
}
