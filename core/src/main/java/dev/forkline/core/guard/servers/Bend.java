package dev.forkline.core.guard.servers;

import java.util.Arrays;

/**
 * Finds the load from which a server's calls get slower.
 *
 * <p>A server that works on c calls at once takes its usual time up to that load, and load / c
 * times as long above it. Every c is fitted to the replies by least squares. The size is the
 * smallest that fits nearly as well as the best, so only replies can raise it.
 */
final class Bend {
  /** How much worse than the best a fit must be to count as refuted: two standard errors. */
  private static final double REFUTED = Tune.get("refuted", 4);

  /** The variance of a call's level that is assumed at first, as if from one call. */
  private static final double FIRST_VARIANCE = 0.5;

  /** A server that is as steady as a clock is still not measured more finely than this. */
  private static final double LEAST_VARIANCE = Tune.get("leastvar", 0.02);

  /** For each rung, how much more error it leaves than a server with no limit does. */
  private double[] misfit = {};

  private double squares;
  private double count;

  void add(Latencies.Deviation call, double kept) {
    grow(call.excess().length);
    for (int rung = 0; rung < misfit.length; rung++) {
      double excess = rung < call.excess().length ? call.excess()[rung] : 0;
      misfit[rung] = misfit[rung] * kept + excess * (excess - 2 * call.level());
    }
    squares = squares * kept + call.level() * call.level();
    count = count * kept + (call.level() == 0 ? 0 : 1);
  }

  private void grow(int rungs) {
    if (rungs > misfit.length) {
      misfit = Arrays.copyOf(misfit, rungs);
    }
  }

  /** Starts from what an earlier ledger found, as evidence that fades like any other. */
  void recall(Capacity known) {
    int size = Scale.rung(known.size());
    double sure = 2 * REFUTED * FIRST_VARIANCE;
    grow(size + 1);
    for (int rung = 0; rung < size; rung++) {
      misfit[rung] += sure;
    }
    misfit[size] -= known.bent() ? sure : 0;
  }

  double size() {
    double bound = best() + REFUTED * variance();
    int rung = 0;
    while (rung < misfit.length && misfit[rung] > bound) {
      rung++;
    }
    return Scale.load(rung);
  }

  /** Whether the replies refute that the server has no limit. */
  boolean isSeen() {
    return -best() > REFUTED * variance();
  }

  /** That of a call's level, once its load is allowed for. */
  double variance() {
    return LEAST_VARIANCE + (Math.max(0, squares + best()) + FIRST_VARIANCE) / (count + 1);
  }

  private double best() {
    double best = 0;
    for (double each : misfit) {
      best = Math.min(best, each);
    }
    return best;
  }
}
