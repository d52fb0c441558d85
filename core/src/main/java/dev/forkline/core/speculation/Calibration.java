package dev.forkline.core.speculation;

/**
 * Holds a predictor to its word in one namespace: its odds are scaled down by how often its first
 * guesses came true, over how often it said that they would. A guess is scored as it was made, so
 * one that went stale while its call was open counts as wrong.
 *
 * <p>Each runbook has a score of its own, which starts from the namespace's. All the runbooks
 * together show a sudden fall far sooner than one does, so a fall begins a new era for them all.
 */
final class Calibration {
  /** A score covers about this many guesses. */
  private static final int MEMORY = 200;

  /** What is usual covers up to this many. */
  private static final int LONG_MEMORY = 10_000;

  /** What is assumed before any guess is scored weighs as much as this many sure ones. */
  private static final double PRIOR = 10;

  /** Of so many guesses, how many came true, and how many should have. */
  record Score(double guesses, double right, double promised) {
    static final Score NONE = new Score(0, 0, 0);

    Score plus(double odds, boolean cameTrue) {
      double kept = 1 - 1.0 / MEMORY;
      return new Score(
          guesses * kept + 1, right * kept + (cameTrue ? 1 : 0), promised * kept + odds);
    }

    double factor(double assumed) {
      return Math.min(1, (right + PRIOR * assumed) / (promised + PRIOR));
    }
  }

  private final FallDetector detector = new FallDetector();
  private volatile Score all = Score.NONE;
  private volatile int era;
  private volatile double accuracy = 1;
  private volatile double progress = 1;
  private double scored;
  private double usualAccuracy;

  /**
   * Counts the falls so far. A workflow of an earlier era may still be about the world before the
   * fall, and its right guesses would hide what new workflows meet.
   */
  int era() {
    return era;
  }

  /** The share of first guesses that have lately come true. */
  double accuracy() {
    return accuracy;
  }

  /**
   * How many times better guesses have lately been than in the whole era, and at least 1. It is
   * high while the predictor is learning.
   */
  double progress() {
    return progress;
  }

  /** One runbook's part. */
  final class OfRunbook {
    private volatile Score own = Score.NONE;
    private volatile int ownEra;

    /** What to multiply the predictor's odds by. Every plan asks, so it takes no lock. */
    double factor() {
      return (ownEra == era ? own : Score.NONE).factor(all.factor(1));
    }

    /** A first guess with these odds, for a workflow of this era, has met its real result. */
    void score(double odds, boolean right, int workflowEra) {
      synchronized (Calibration.this) {
        if (workflowEra != era) {
          return;
        }
        Score fallen = detector.score(odds, odds * factor(), right);
        own = (ownEra == era ? own : Score.NONE).plus(odds, right);
        ownEra = era;
        all = fallen == null ? all.plus(odds, right) : fallen;
        accuracy = (all.right() + PRIOR) / (all.guesses() + PRIOR);
        scored = fallen == null ? Math.min(scored + 1, LONG_MEMORY) : all.guesses();
        usualAccuracy += ((right ? 1 : 0) - usualAccuracy) / scored;
        usualAccuracy = fallen == null ? usualAccuracy : all.right() / all.guesses();
        progress = Math.max(1, (all.right() + PRIOR) / (all.guesses() * usualAccuracy + PRIOR));
        era = fallen == null ? workflowEra : workflowEra + 1;
      }
    }
  }
}
