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

  /** The share of the variance that a second attempt at the same call draws afresh. */
  private static final double FRESH_SHARE = 0.25;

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

  /** Whether it has seen enough calls to tell a steady tool from an erratic one. */
  boolean isKnown() {
    return calls >= 5;
  }

  /** A bound on what a second attempt saves on average. */
  double mostThatHedgeSaves() {
    return Math.sqrt(logVariance * FRESH_SHARE / Math.PI) * meanMillis();
  }

  double medianMillis() {
    return Math.exp(logMean);
  }

  double meanMillis() {
    return Math.exp(logMean + logVariance / 2);
  }

  /** {@link #SAMPLES} equally likely times, shortest first. */
  float[] quantiles() {
    var millis = new float[SAMPLES];
    double deviation = Math.sqrt(logVariance);
    for (int rank = 0; rank < SAMPLES; rank++) {
      millis[rank] = (float) Math.exp(logMean + deviation * NORMAL[rank]);
    }
    return millis;
  }

  /** A second attempt's time, at the given rank, for a call whose first takes {@code millis}. */
  double secondAttempt(double millis, int rank) {
    double kept = 1 - FRESH_SHARE;
    double fresh = Math.sqrt(logVariance * (1 - kept * kept)) * NORMAL[rank];
    return Math.exp(logMean + kept * (Math.log(millis) - logMean) + fresh);
  }
}
