package dev.forkline.core.speculation;

import java.util.stream.IntStream;

/**
 * A step's time at its tool, taken to be log-normal, over its last few hundred calls.
 *
 * @param logMean the mean of the logarithm of milliseconds
 */
record Latency(int calls, double logMean, double logVariance) {
  static final Latency UNKNOWN = new Latency(0, Math.log(1_000), 0.25);

  /** How many equally likely values stand for a distribution. */
  static final int SAMPLES = 32;

  private static final int MEMORY = 200;

  /** The standard normal's quantiles, by Tukey's lambda approximation. */
  private static final double[] NORMAL =
      IntStream.range(0, SAMPLES)
          .mapToDouble(rank -> (rank + 0.5) / SAMPLES)
          .map(p -> 4.91 * (Math.pow(p, 0.14) - Math.pow(1 - p, 0.14)))
          .toArray();

  /** Below this, a call's age at the leader says more about the cluster than about the tool. */
  private static final double LEAST_LATE_MILLIS = 100;

  Latency plus(long millis) {
    double log = Math.log((double) Math.max(1, millis));
    if (calls == 0) {
      return new Latency(1, log, logVariance);
    }
    int count = Math.min(calls + 1, MEMORY);
    double gap = log - logMean;
    double mean = logMean + gap / count;
    return new Latency(count, mean, logVariance + (gap * (log - mean) - logVariance) / (count + 1));
  }

  /** Whether its calls differ enough for a second attempt at the start to be worth a trial. */
  boolean varies() {
    return calls >= 4 && logVariance > 0.07;
  }

  /** Whether it has seen enough calls to tell a late one. */
  private boolean isKnown() {
    return calls >= 24;
  }

  /** The age at which a call is late: past 19 in 20 calls, and twice the median. */
  double lateMillis() {
    double logFactor = Math.max(NORMAL[SAMPLES * 19 / 20] * Math.sqrt(logVariance), Math.log(2));
    return isKnown()
        ? Math.max(LEAST_LATE_MILLIS, Math.exp(logMean + logFactor))
        : Double.POSITIVE_INFINITY;
  }

  double medianMillis() {
    return Math.exp(logMean);
  }

  double meanMillis() {
    return Math.exp(logMean + logVariance / 2);
  }

  /** Whether any plan would be much the same with the other. */
  boolean isCloseTo(Latency other) {
    return isKnown()
        && other.isKnown()
        && Math.abs(logMean - other.logMean) < 0.01
        && Math.abs(logVariance - other.logVariance) <= 0.04 * logVariance;
  }

  /** {@link #SAMPLES} equally likely times, shortest first, in the ticks of {@link Samples}. */
  int[] quantiles() {
    var ticks = new int[SAMPLES];
    double deviation = Math.sqrt(logVariance);
    for (int rank = 0; rank < SAMPLES; rank++) {
      ticks[rank] = Math.max(1, Samples.ticks(Math.exp(logMean + deviation * NORMAL[rank])));
    }
    return ticks;
  }
}
