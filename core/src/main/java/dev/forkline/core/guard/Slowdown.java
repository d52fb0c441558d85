package dev.forkline.core.guard;

import dev.forkline.core.guard.Mail.Sample;
import org.jspecify.annotations.Nullable;

/**
 * Tells a real rise in latency from chance, by a cumulative sum: a large rise shows in a few
 * samples, and a small one in many.
 */
final class Slowdown {
  /** In spreads of one sample: the rise that is let pass, and the evidence that is enough. */
  private static final double SLACK = 0.3;

  private static final double ENOUGH = 16;
  private static final double MOST_FROM_ONE = 8;

  /** How far off a young baseline is allowed to be, in its standard errors. */
  private static final double DOUBT = 2.5;

  private static final int SAMPLES_TO_JUDGE = 8;

  /** A run of samples, and whether they were slow. */
  record Spell(boolean slow, int count, double open, double sum, double squares) {
    double level() {
      return sum / count;
    }
  }

  private double evidence;
  private int count;
  private double open;
  private double sum;
  private double squares;

  /** Returns the run that this sample ends, if it ends one. */
  @Nullable Spell add(Sample sample, Baseline baseline) {
    double value = Baseline.scale(sample.millis());
    count++;
    open += sample.open();
    sum += value;
    squares += value * value;
    if (baseline.samples() >= SAMPLES_TO_JUDGE) {
      double rise = Math.min(MOST_FROM_ONE, (value - baseline.level()) / baseline.spread());
      evidence += rise - SLACK - DOUBT / Math.sqrt((double) baseline.samples());
    }
    if (evidence > 0 && evidence < ENOUGH) {
      return null;
    }
    var spell = new Spell(evidence > 0, count, open / count, sum, squares);
    evidence = 0;
    count = 0;
    open = 0;
    sum = 0;
    squares = 0;
    return spell;
  }
}
