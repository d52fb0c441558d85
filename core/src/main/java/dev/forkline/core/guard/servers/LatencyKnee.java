package dev.forkline.core.guard.servers;

import java.util.Arrays;

/**
 * Finds the load from which a server's calls get slower.
 *
 * <p>A server that works on c calls at once takes its usual time up to that load, and load / c
 * times as long above it. Every c is fitted to the replies by least squares. The size is the
 * smallest that fits nearly as well as the best, so only replies can raise it.
 */
final class LatencyKnee {
  /** How much worse than the best a fit must be to count as refuted: two standard errors. */
  private static final double REFUTED = 4;

  /** The same for four standard errors, which chance does not reach even among many paths. */
  private static final double FIRMLY_REFUTED = 16;

  /** The variance of a call's level that is assumed at first, as if from one call. */
  private static final double FIRST_VARIANCE = 0.5;

  /** A server that is as steady as a clock is still not measured more finely than this. */
  private static final double LEAST_VARIANCE = 0.02;

  /** No size is ever refuted more firmly than this, so new replies can soon overturn old ones. */
  private static final double FIRMEST = 10 * REFUTED;

  private static final int VARIANCE_CALLS = 200;

  /**
   * For each rung, its error beyond that of the best. The last stands for a server with no limit.
   */
  private double[] misfit = {0};

  private double variance = FIRST_VARIANCE;
  private int calls = 1;

  void add(Latencies.Deviation call) {
    if (call.excess().length == 0) {
      return;
    }
    grow(call.excess().length + 1);
    int best = 0;
    for (int rung = 0; rung < misfit.length; rung++) {
      misfit[rung] += call.error(rung);
      best = misfit[rung] < misfit[best] ? rung : best;
    }
    calls = Math.min(calls + 1, VARIANCE_CALLS);
    variance += (call.error(best) - variance) / calls;
    double least = misfit[best];
    double firmest = FIRMEST * variance();
    for (int rung = 0; rung < misfit.length; rung++) {
      misfit[rung] = Math.min(misfit[rung] - least, firmest);
    }
  }

  /** Keeps only this share of the evidence that the server is no larger than fits best. */
  void fade(double kept) {
    for (int rung = misfit.length - 1; misfit[rung] > 0; rung--) {
      misfit[rung] *= kept;
    }
  }

  private void grow(int rungs) {
    int known = misfit.length;
    if (rungs > known) {
      misfit = Arrays.copyOf(misfit, rungs);
      Arrays.fill(misfit, known, rungs, misfit[known - 1]);
    }
  }

  /** Starts from what an earlier ledger found. */
  void recall(Capacity known) {
    int size = LogScale.rung(known.size());
    misfit = new double[Math.max(misfit.length, size + 2)];
    Arrays.fill(misfit, FIRMEST * variance());
    Arrays.fill(
        misfit, Math.min(size, LogScale.rung(known.firmSize())), size, FIRMLY_REFUTED * variance());
    Arrays.fill(misfit, size, known.bent() ? size + 1 : misfit.length, 0);
  }

  /** Forgets the fit, and keeps only how much calls vary. */
  void restart() {
    misfit = new double[1];
  }

  double size() {
    return smallest(REFUTED);
  }

  double firmSize() {
    return smallest(FIRMLY_REFUTED);
  }

  private double smallest(double refuted) {
    int rung = 0;
    double bound = refuted * variance();
    while (misfit[rung] > bound) {
      rung++;
    }
    return LogScale.load(rung);
  }

  /** Whether the replies refute that the server has no limit. */
  boolean isSeen() {
    return misfit[misfit.length - 1] > REFUTED * variance();
  }

  boolean isBeyondDoubt() {
    return misfit[misfit.length - 1] > FIRMLY_REFUTED * variance();
  }

  /** That of a call's level, once its load is allowed for. */
  double variance() {
    return LEAST_VARIANCE + variance;
  }
}
