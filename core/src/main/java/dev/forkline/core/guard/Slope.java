package dev.forkline.core.guard;

/** The straight line that best fits some weighted points. */
final class Slope {
  private static final int FEWEST_POINTS = 6;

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
    return xy / xx;
  }

  /** The standard error of {@link #value}. */
  double error() {
    return points < FEWEST_POINTS || xx <= 0
        ? Double.POSITIVE_INFINITY
        : Math.sqrt(Math.max(0, yy - xy * xy / xx) / (points - 2) / xx);
  }
}
