package dev.forkline.core.guard.servers;

/** Measures time in rounds of calls and not by the clock, so an idle server is not forgotten. */
final class RoundClock {
  private long at;

  /** The rounds that have passed since it was last asked, and one at most. */
  double rounds(double roundMillis, long now) {
    double passed = Math.clamp((now - at) / roundMillis, 0, 1);
    at = now;
    return passed;
  }
}
