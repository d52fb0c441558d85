package dev.forkline.core.predictor;

/** Compares the last few dozen first guesses with their odds, to notice a change at once. */
final class Trust {
  private static final double KEPT = 0.96;
  private static final double DEVIATIONS = 3.5;
  private static final double DEVIATIONS_ONCE_SHAKEN = 1.25;

  private double hits;
  private double expected;
  private double variance;
  private volatile double factor = 1;

  synchronized void score(double odds, boolean right) {
    hits = hits * KEPT + (right ? 1 : 0);
    expected = expected * KEPT + odds;
    variance = variance * KEPT * KEPT + odds * (1 - odds);
    // Once shaken, it stays so until the gap has nearly closed.
    double allowed = (isShaken() ? DEVIATIONS_ONCE_SHAKEN : DEVIATIONS) * Math.sqrt(variance + 1);
    factor = Math.abs(hits - expected) > allowed ? (hits + 1) / (expected + 1) : 1;
  }

  /** Whether guesses have been right far more or less often than chance explains. */
  boolean isShaken() {
    return factor != 1;
  }

  /** What to multiply odds by. */
  double factor() {
    return factor;
  }
}
