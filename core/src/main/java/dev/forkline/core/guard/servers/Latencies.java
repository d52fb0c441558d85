package dev.forkline.core.guard.servers;

import java.util.Arrays;

/**
 * The running means of one path's latency and load. Each call is compared only with its own path's,
 * so quick and slow paths can share a {@link LatencyKnee}, and the latency of an idle server need
 * not be known.
 */
final class Latencies {
  /**
   * Past a server's size, latency rises in step with load. It is seen to rise less, because load is
   * counted with errors and changes during a call. To expect all of it would put the size too high.
   */
  private static final double SLOPE = 0.65;

  /**
   * How far one call was from the means. It holds only until the next call is added.
   *
   * @param excess for each rung, by how much more than usual its load passed that rung
   */
  record Deviation(double level, double[] excess) {
    /** The squared error, if the server's size is this rung. */
    double error(int rung) {
      double error = level - (rung < excess.length ? SLOPE * excess[rung] : 0);
      return error * error;
    }
  }

  private double count;
  private double level;
  private double[] excess = {};
  private double[] deviations = {};

  /** {@code kept} is the share of its weight that the past keeps. */
  Deviation add(int load, long millis, double kept) {
    int rungs = LogScale.rung(load) + 1;
    if (rungs > excess.length) {
      excess = Arrays.copyOf(excess, rungs);
      deviations = new double[rungs];
    }
    count = count * kept + 1;
    double weight = Math.sqrt((count - 1) / count);
    double height = StrictMath.log(load);
    for (int rung = 0; rung < excess.length; rung++) {
      double off = Math.max(0, height - rung * LogScale.RUNG) - excess[rung];
      excess[rung] += off / count;
      deviations[rung] = weight * off;
    }
    double off = LogScale.level((double) millis) - level;
    level += off / count;
    // A path's first call has nothing to be compared with.
    return new Deviation(weight * off, count == 1 ? new double[0] : deviations);
  }

  double count() {
    return count;
  }

  double level() {
    return level;
  }
}
