package dev.forkline.core.guard;

/** A sum in which each part fades with its age. */
final class FadingSum {
  private final double lifeMillis;
  private double sum;
  private long at;

  /** A part is worth 1/e of itself after {@code lifeMillis}. */
  FadingSum(double lifeMillis) {
    this.lifeMillis = lifeMillis;
  }

  void add(double part, long now) {
    sum = get(now) + part;
  }

  double get(long now) {
    if (now > at) {
      sum *= StrictMath.exp((at - now) / lifeMillis);
      at = now;
    }
    return sum;
  }
}
