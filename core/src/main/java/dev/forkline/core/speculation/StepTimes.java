package dev.forkline.core.speculation;

/** How long one step takes at its tool. Thread-safe. */
final class StepTimes {
  /** A latency, with what is dear to work out from it for every plan. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes it, or compares two.
  record Timing(
      Latency latency, boolean varies, double meanMillis, double lateMillis, int[] quantiles) {
    private static final Timing UNKNOWN = new Timing(Latency.UNKNOWN);

    private Timing(Latency of) {
      this(of, of.varies(), of.meanMillis(), of.lateMillis(), of.quantiles());
    }
  }

  private Latency latency = Latency.UNKNOWN;

  /** It follows the latency in small jumps, so that most calls leave it as it is. */
  private volatile Timing timing = Timing.UNKNOWN;

  Timing timing() {
    return timing;
  }

  synchronized Latency latency() {
    return latency;
  }

  /** Returns how many calls its latency now rests on. */
  synchronized int add(long millis) {
    set(latency.plus(millis));
    return latency.calls();
  }

  synchronized void set(Latency latest) {
    latency = latest;
    if (!latest.isCloseTo(timing.latency())) {
      timing = new Timing(latest);
    }
  }
}
