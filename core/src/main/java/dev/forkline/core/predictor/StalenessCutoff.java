package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;

/**
 * Finds the lesson before which all of a clue's tallies have become worthless. When every answer
 * changes at once, a value that is seldom seen would otherwise keep its old answer for hours.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class StalenessCutoff {
  private static final int REMEMBERED = 48;

  /** A worthless tally is taken to be right this share as often as its odds say. */
  private static final double LUCK = 0.15;

  /** The logarithm of how much likelier the misses must be with a change than without. */
  private static final double PROOF = 10;

  /** So that the few misses of one value that drifts are no proof against all the others. */
  private static final double MAX_ODDS = 0.85;

  /** For the latest guesses, in a ring: when the tally was last taught, and what that showed. */
  private final long[] taughtAt = new long[REMEMBERED];

  private final float[] evidence = new float[REMEMBERED];
  private int latest;
  private long worthlessUpTo;

  /** Whether a tally that was last taught at this lesson is to be ignored. */
  boolean hides(long lesson) {
    return lesson <= worthlessUpTo;
  }

  /** Counts the first guess of a tally that was last taught at this lesson. */
  void score(long lesson, double odds, boolean right) {
    double claimed = Math.min(odds, MAX_ODDS);
    latest = (latest + 1) % REMEMBERED;
    taughtAt[latest] = lesson;
    evidence[latest] = (float) Math.log(right ? LUCK : (1 - LUCK * claimed) / (1 - claimed));
    if (!right && evidenceUpTo(lesson) > PROOF) {
      worthlessUpTo = likeliestChange();
    }
  }

  private long likeliestChange() {
    long likeliest = worthlessUpTo;
    double strongest = 0;
    for (long lesson : taughtAt) {
      double strength = evidenceUpTo(lesson);
      if (strength > strongest) {
        strongest = strength;
        likeliest = lesson;
      }
    }
    return likeliest;
  }

  /** Goes back only as far as it finds more, since guesses from before a change were good. */
  private double evidenceUpTo(long lesson) {
    double sum = 0;
    double most = 0;
    for (int back = 0; back < REMEMBERED; back++) {
      int guess = (latest + REMEMBERED - back) % REMEMBERED;
      if (taughtAt[guess] <= lesson && !hides(taughtAt[guess])) {
        sum += evidence[guess];
        most = Math.max(most, sum);
      }
    }
    return most;
  }
}
