package dev.forkline.core.speculation;

/**
 * Notices that a namespace's guesses have suddenly gone bad, and stops them until the slower
 * records of each runbook have caught up. All its runbooks together show that within a second or
 * two, where one alone needs ten.
 */
final class Upset {
  /**
   * The log of how much likelier a fall must be than bad luck. About 27 results from 80% to 20%.
   */
  private static final double PROOF = 20;

  /** A fall leaves this share of the usual accuracy, or less. */
  private static final double FALLEN = 0.5;

  /** No one miss proves much: a popular answer may just have changed. */
  private static final double MAX_ODDS = 0.9;

  static final long HOLD_MILLIS = 3_000;

  private double evidence;

  /** Old workflows may go on guessing well, and hide a change that only new ones have met. */
  private double openingEvidence;

  private volatile boolean proved;
  private volatile long until;

  /**
   * Scores a first guess.
   *
   * @param usualOdds how often such guesses have been right
   * @param opening whether it is among a workflow's first results
   */
  synchronized void guessed(double usualOdds, boolean right, boolean opening) {
    double odds = Math.min(usualOdds, MAX_ODDS);
    double weight = StrictMath.log(right ? FALLEN : (1 - FALLEN * odds) / (1 - odds));
    evidence = Math.clamp(evidence + weight, 0, PROOF);
    if (opening) {
      openingEvidence = Math.clamp(openingEvidence + weight, 0, PROOF);
    }
    proved |= evidence == PROOF || (opening && openingEvidence == PROOF);
  }

  /** Whether to start no guess now. */
  boolean holds(long now) {
    if (proved) {
      proved = false;
      until = now + HOLD_MILLIS;
    }
    return now < until;
  }
}
