package dev.forkline.core.speculation;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * The wait that a second of wasted tool time must save, in one namespace on this node.
 *
 * <p>Guessing has to pay its way: for each percent that it adds to the tools' time, workflows must
 * get a percent faster than in {@code parallel}. The price rises while the waste is more than that
 * allows, and falls while it is less. That takes a workflow's life to show, so the price also
 * follows the accuracy of guesses, which shows at once.
 *
 * <p>While the predictor is learning, the gain that is measured is always out of date, and wasted
 * calls teach it. So guessing is then judged by the accuracy that it is heading for.
 */
final class WastePrice {
  static final double LOWEST = 0.07;

  /**
   * Waste that was allowed and not made is credit, up to this factor on the price. So chance does
   * not move the price, and a new namespace starts with an advance.
   */
  private static final double CREDIT = 6;

  /** Only guesses that are nearly sure are worth this, and they show when better times come. */
  private static final double HIGHEST = 4;

  /** While first guesses are right less often than this, waste costs more and less is allowed. */
  private static final double FAIR_ACCURACY = 0.7;

  // Whatever the gain, this much of the needed tool time may be wasted, and no more than that much.
  private static final double LEAST_WASTE = 0.015;
  private static final double MOST_WASTE = 2 / 3.0;

  /**
   * The sums cover this many steps, and so many more for each live workflow. A price shows in the
   * waste only as workflows go on, so it would swing if it moved before a good part of them had.
   */
  private static final int LEAST_STEPS = 200;

  private static final int STEPS_PER_WORKFLOW = 4;

  private final Calibration calibration;

  /** The price at a fair accuracy. */
  private volatile double level = LOWEST / CREDIT;

  private int era;
  private final AtomicInteger workflows = new AtomicInteger();
  private double steps;
  private double neededMillis;
  private double waitedMillis;
  private double wastedMillis;
  private double savedMillis;

  WastePrice(Calibration calibration) {
    this.calibration = calibration;
  }

  double get() {
    return withoutSurcharge() * surcharge();
  }

  /** For scouts and hints, which are wanted most where the predictor is worst. */
  double withoutSurcharge() {
    return Math.max(LOWEST, level);
  }

  /** Grows with the wrong guesses that each right one takes. */
  private double surcharge() {
    double accuracy = comingAccuracy();
    return Math.max(1, (1 - accuracy) / accuracy * FAIR_ACCURACY / (1 - FAIR_ACCURACY));
  }

  private double comingAccuracy() {
    double progress = calibration.progress();
    return calibration.accuracy() * progress * progress;
  }

  /** How many of the namespace's workflows are being planned on this node. */
  int workflows() {
    return workflows.get();
  }

  void opened() {
    workflows.incrementAndGet();
  }

  void closed() {
    workflows.decrementAndGet();
  }

  /** A confirmed step took so much of its tool's time, and added so much to its workflow's wait. */
  synchronized void confirmed(double needed, double waited) {
    if (era != calibration.era()) {
      // Until guesses earn more after a fall, each must save what it would waste.
      era = calibration.era();
      level = Math.max(level, 1 / surcharge());
      savedMillis = 0;
    }
    double kept = 1 - 1 / memory();
    steps = steps * kept + 1;
    neededMillis = neededMillis * kept + needed;
    waitedMillis = waitedMillis * kept + waited;
    wastedMillis *= kept;
    savedMillis *= kept;
    double gain = savedMillis / Math.max(1, waitedMillis);
    double progress = calibration.progress();
    double outlook = comingAccuracy() / Math.max(FAIR_ACCURACY, calibration.accuracy());
    double allowed = gain * progress * outlook;
    move(-needed * Math.clamp(allowed, LEAST_WASTE, MOST_WASTE * progress));
  }

  /** Guesses or hedges wasted so much of a tool's time, and saved so much of the wait. */
  synchronized void settle(double wasted, double saved) {
    wastedMillis += wasted;
    savedMillis += saved;
    move(wasted);
  }

  /** Moves in proportion to the usual waste, so a small one is corrected as soon as a large one. */
  private void move(double overspentMillis) {
    if (neededMillis > 0) {
      double usual = (wastedMillis + LEAST_WASTE * neededMillis) * memory() / steps;
      double highest = Math.max(LOWEST, HIGHEST / surcharge());
      level = Math.clamp(level * StrictMath.exp(overspentMillis / usual), LOWEST / CREDIT, highest);
    }
  }

  private double memory() {
    return LEAST_STEPS + (double) STEPS_PER_WORKFLOW * workflows();
  }
}
