package dev.forkline.core.speculation;

import org.jspecify.annotations.Nullable;

/**
 * Tells a sudden fall in accuracy from bad luck, by a cumulative sum of the evidence (CUSUM). Not
 * thread-safe.
 */
final class FallDetector {
  /** The log of how much likelier a fall must be than bad luck: 27 results from 80% to 20%. */
  private static final double PROOF = 20;

  /** A fall leaves this share of the expected accuracy, or less. */
  private static final double FALLEN = 0.5;

  /** No one miss proves much: a popular answer may just have changed. */
  private static final double MAX_ODDS = 0.9;

  private double evidence;
  private Calibration.Score sinceFirstSign = Calibration.Score.NONE;

  /** Counts a guess. If that proves a fall, returns the score since it began. */
  Calibration.@Nullable Score score(double promised, double expected, boolean right) {
    double odds = Math.min(expected, MAX_ODDS);
    evidence += StrictMath.log(right ? FALLEN : (1 - FALLEN * odds) / (1 - odds));
    var score = sinceFirstSign.plus(promised, right);
    boolean proved = evidence >= PROOF;
    if (proved || evidence <= 0) {
      evidence = 0;
      sinceFirstSign = Calibration.Score.NONE;
    } else {
      sinceFirstSign = score;
    }
    return proved ? score : null;
  }
}
