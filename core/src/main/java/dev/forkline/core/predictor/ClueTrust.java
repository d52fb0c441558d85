package dev.forkline.core.predictor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.databind.JsonNode;

/**
 * Knows how far one clue's tallies can be believed, for one topic.
 *
 * <p>Counts are not odds: an answer seen once out of once comes back two times in three for one
 * tool, and never for another. So entries are sorted into kinds, by their share of how many answers
 * and by whether they came last, and the odds of an entry are how often its kind has been right.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class ClueTrust {
  static final int BYTES = 1_350;

  private static final int SHARES = 8;
  private static final int KINDS = 4 * SHARES * 2;
  private static final float PRIOR_TRIALS = 10;
  private static final float MAX_TRIALS = 200;
  private static final float MERIT_KEPT = 0.995f;
  private static final float MERIT_NEEDED = 1;
  private static final float MIN_ECHO_RATE = 0.15f;
  private static final int PROBATION_LESSONS = 500;
  private static final int MAX_NEW_IN_A_ROW = 50;

  private final float[] trials = new float[KINDS];
  private final float[] hitRates = new float[KINDS];

  /** How often an answer equals the one before it in its tally. */
  private float repeatRate = 0.6f;

  private float repeatTrials = 3;
  private final StalenessCutoff cutoff = new StalenessCutoff();

  private long latestKey;
  private float echoRate;
  private float echoTrials;
  private float merit;
  private int lessons;
  private int newInARow;

  /** The odds that the next answer is this entry. */
  double odds(AnswerCounts tally, AnswerCounts.Entry entry) {
    // Until a kind has a record, assume a Dirichlet process that repeats itself as often.
    double prior = entry.weight() / (tally.total() + (1 - repeatRate) / (repeatRate + 1e-3));
    int kind = kind(tally, entry);
    return (hitRates[kind] * trials[kind] + prior * PRIOR_TRIALS) / (trials[kind] + PRIOR_TRIALS);
  }

  /** Scores a tally against the real answer, before the tally counts it. */
  void score(AnswerCounts tally, int meaning) {
    AnswerCounts.Entry first = tally.first();
    cutoff.score(tally.taughtAt(), odds(tally, first), first.meaning() == meaning);
    for (AnswerCounts.Entry entry : tally.entries()) {
      int kind = kind(tally, entry);
      trials[kind] = Math.min(trials[kind] + 1, MAX_TRIALS);
      hitRates[kind] += ((entry.meaning() == meaning ? 1 : 0) - hitRates[kind]) / trials[kind];
    }
    repeatTrials = Math.min(repeatTrials + 1, MAX_TRIALS);
    repeatRate += ((tally.isLatest(meaning) ? 1 : 0) - repeatRate) / repeatTrials;
  }

  /** Whether a tally dates from before a change to all of this clue's answers. */
  boolean isOutdated(AnswerCounts tally) {
    return cutoff.hides(tally.taughtAt());
  }

  private static int kind(AnswerCounts tally, AnswerCounts.Entry entry) {
    float total = tally.total();
    int size = total < 1.5f ? 0 : total < 3.5f ? 1 : total < 9 ? 2 : 3;
    int share = Math.min(SHARES - 1, (int) (Math.sqrt(entry.weight() / total) * SHARES));
    return (size * SHARES + share) * 2 + (tally.isLatest(entry.meaning()) ? 1 : 0);
  }

  /** Whether its answers hardly ever repeat, so that old ones would only hide a new pattern. */
  boolean isNoisy() {
    return repeatRate < 0.13;
  }

  /**
   * Looks for an echo of this clue in an answer. Only a change tells: two values that are usually
   * the same need not follow each other.
   */
  void lookForEcho(Clue clue, JsonNode meaning, boolean answerChanged) {
    if (clue.key() != latestKey) {
      boolean echo = CluePatterns.repeats(meaning, clue);
      if (answerChanged || !echo) {
        echoTrials = Math.min(echoTrials + 1, MAX_TRIALS);
        echoRate += ((echo ? 1 : 0) - echoRate) / echoTrials;
      }
      latestKey = clue.key();
    }
  }

  /** Whether answers repeat this clue more often than by chance. */
  boolean echoes() {
    return echoRate > MIN_ECHO_RATE;
  }

  double echoRate() {
    return echoRate;
  }

  /** Records by how much following this clue did better than ignoring it, or worse. */
  void credit(double gain) {
    merit = merit * MERIT_KEPT + (float) gain;
  }

  /** Whether this clue has proved to tell something that the arguments together do not. */
  boolean matters() {
    return merit > MERIT_NEEDED;
  }

  /** Whether following this clue has proved worse than ignoring it. */
  boolean misleads() {
    return merit < -MERIT_NEEDED;
  }

  /**
   * Counts a lesson, and says whether to tally it. A clue that has had its chance gets tallies for
   * only a sample of its values, which is enough to show if it starts to matter.
   */
  boolean keeps(long key, boolean seenBefore) {
    lessons = Math.min(lessons + 1, PROBATION_LESSONS);
    int oneIn = !recurs() ? 64 : lessons < PROBATION_LESSONS || matters() ? 1 : 8;
    boolean keeps = seenBefore || (key >>> 40) % oneIn == 0;
    if (keeps) {
      newInARow = seenBefore ? 0 : Math.min(newInARow + 1, MAX_NEW_IN_A_ROW);
    }
    return keeps;
  }

  /** Whether it has had its chance, and has neither mattered nor been repeated in answers. */
  boolean isIdle() {
    return lessons == PROBATION_LESSONS && !matters() && !echoes();
  }

  /** Whether its last few values were all new. */
  boolean isOftenNew() {
    return newInARow > 1;
  }

  /** Whether this clue's values ever come back. */
  boolean recurs() {
    return newInARow < MAX_NEW_IN_A_ROW;
  }
}
