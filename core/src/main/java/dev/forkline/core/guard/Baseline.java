package dev.forkline.core.guard;

/**
 * How long a tool takes when it has room.
 *
 * @param samples how many it rests on
 * @param level the mean of the samples, on the scale of {@link #scale}
 * @param variance of the samples, on that scale
 * @param meanMillis the mean of whole calls, slow ones included
 */
public record Baseline(long samples, double level, double variance, double meanMillis) {
  static final Baseline NONE = new Baseline(0, 0, 0, 0);

  /** Differences well below this are the network's and the scheduler's, and slow no runbook. */
  private static final double FLOOR_MILLIS = 100;

  /** A tool that is as steady as a clock may still vary by this share without being full. */
  private static final double LEAST_SPREAD = 0.1;

  private static final int MEMORY = 1_000;

  static double scale(double millis) {
    return StrictMath.log(millis + FLOOR_MILLIS);
  }

  /** Takes in {@code count} samples, by the sums of their values and of their squares. */
  Baseline plus(int count, double sum, double squares) {
    double share = Math.min(1, (double) count / Math.min(samples + count, MEMORY));
    double mean = sum / count;
    double within = Math.max(0, squares / count - mean * mean);
    double gap = mean - level;
    double mixed = (1 - share) * variance + share * within + share * (1 - share) * gap * gap;
    return new Baseline(samples + count, level + share * gap, mixed, meanMillis);
  }

  Baseline withMean(double millis) {
    return new Baseline(samples, level, variance, millis);
  }

  /** The same tool, with every call slower by {@code delay} times the mean. */
  Baseline slowerBy(double delay) {
    double millis = delay * (meanMillis + FLOOR_MILLIS);
    double next = StrictMath.log(StrictMath.exp(level) + millis);
    return new Baseline(Math.min(samples, 50), next, variance, meanMillis + millis);
  }

  /** Whether it may still be off by enough to raise a false alarm. */
  boolean isYoung() {
    return samples < MEMORY / 5;
  }

  double spread() {
    return Math.max(LEAST_SPREAD, Math.sqrt(variance));
  }

  /** How much longer than usual calls take at that level, as a share of a mean call. */
  double delay(double observed) {
    return (StrictMath.exp(observed) - StrictMath.exp(level)) / (meanMillis + FLOOR_MILLIS);
  }
}
