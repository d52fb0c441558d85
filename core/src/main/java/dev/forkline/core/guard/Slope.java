package dev.forkline.core.guard;

/** The straight line that best fits some weighted points. */
final class Slope {
  private static final int FEWEST_POINTS = 6;

  private static final double X_NOISE = 0.03;

  /** A few points can line up by chance, so each unit of weight is taken to be this noisy. */
  private static final double Y_NOISE = 0.1;

  private int points;
  private double weights;
  private double meanX;
  private double meanY;
  private double xx;
  private double xy;
  private double yy;

  void add(double x, double y, double weight) {
    points++;
    weights += weight;
    double dx = x - meanX;
    double dy = y - meanY;
    meanX += dx * weight / weights;
    meanY += dy * weight / weights;
    xx += weight * dx * (x - meanX);
    xy += weight * dx * (y - meanY);
    yy += weight * dy * (y - meanY);
  }

  double value() {
    return xy / spread();
  }

  /** The standard error of {@link #value}. */
  double error() {
    return points < FEWEST_POINTS || spread() <= 0
        ? Double.POSITIVE_INFINITY
        : Math.sqrt(Math.max(Y_NOISE * Y_NOISE, (yy - xy * xy / xx) / (points - 2)) / spread());
  }

  /** Noise in x alone would make any line look flat, if there were enough points. */
  private double spread() {
    return xx - weights * X_NOISE * X_NOISE;
  }
}
