package dev.forkline.core.guard;

/**
 * Decides whether a tool that has slowed down is full, or is just slower.
 *
 * <p>At one load the two look the same. But in a queue, latency is in proportion to the number of
 * open calls, and in a slower tool it is not. Stopping guesses usually changes that number enough
 * to tell. If it does not, some are let in again once the last have gone, as a trial. Time alone
 * never clears a tool, so no overload is long enough to pass for normal.
 */
final class Suspicion {
  /** On log scales, latency against load has a slope of 1 in a queue, and 0 otherwise. */
  private static final double FLAT = 0.3;

  private static final double STEEP = 0.6;
  private static final double SURE_ENOUGH = 0.15;

  private static final long FIRST_TRIAL_MILLIS = 10_000;
  private static final long NEXT_TRIAL_MILLIS = 120_000;
  private static final double TRIAL_LOAD = 1.4;
  private static final long PASSED_MILLIS = 3_000;

  /** A queue of this many calls' time can outlast the guesses that made it. */
  private static final double DEEP = 0.5;

  /** What was known of the tool before it slowed down. */
  final Ceiling before;

  /** Whether it was still slow well after the last guess. */
  boolean outlastedGuesses;

  private double mostDelay;
  private Slope slope = new Slope();
  private int spells;
  private long slowAt;
  private long trialAt;
  private int trialCalls;

  Suspicion(Ceiling before, long now) {
    this.before = before;
    trialAt = now + FIRST_TRIAL_MILLIS;
  }

  /**
   * Takes in a slow spell, and returns whether load is cleared of causing it.
   *
   * @param delay how much longer calls took, as a share of a usual one
   */
  boolean clears(Slowdown.Spell spell, double delay, Quota quota, long now) {
    slowAt = now;
    spells++;
    mostDelay = Math.max(mostDelay, delay);
    // More load would make calls time out. And those that do take equally long at any load.
    if (spell.level() > Baseline.scale((double) quota.nearTimeoutMillis())) {
      startOver(now);
      return false;
    }
    if (trialCalls == 0 && now >= trialAt && outlastedGuesses) {
      trialCalls = (int) (spell.open() * TRIAL_LOAD) + 4;
    }
    // The first spells are part fast and part slow, at a load that is rising for that reason.
    if (spells > 2) {
      slope.add(StrictMath.log(spell.open()), StrictMath.log1p(delay), spell.count());
    }
    if (slope.error() > SURE_ENOUGH) {
      return false;
    }
    if (slope.value() > STEEP) {
      startOver(now);
      return false;
    }
    boolean flat = Math.abs(slope.value()) < FLAT;
    if (flat && trialCalls == 0) {
      // In a sudden burst the counts of open calls lag, which flattens the line. So only a trial
      // can clear a tool.
      trialAt = now;
      slope = new Slope();
      return false;
    }
    return flat;
  }

  /** A tool that is still slowing by itself looks like a queue too, so it soon gets its trial. */
  private void startOver(long now) {
    trialAt = Math.max(trialAt, now + (trialCalls > 0 ? NEXT_TRIAL_MILLIS : FIRST_TRIAL_MILLIS));
    trialCalls = 0;
    slope = new Slope();
  }

  /** Whether no guess can have been the cause. */
  boolean wasSlowByItself() {
    return outlastedGuesses && mostDelay < DEEP;
  }

  /** The delay is what the known limit would cause, so a trial would most likely add to a queue. */
  void fitsKnownLimit(long now) {
    trialAt = now + NEXT_TRIAL_MILLIS;
  }

  boolean isRepeated() {
    return spells > 1;
  }

  /** How many calls guesses may bring the tool up to, to see what its latency does; or 0. */
  int trialCalls() {
    return trialCalls;
  }

  /** Whether the tool has been as fast as usual for long enough to drop the matter. */
  boolean hasPassed(double callMillis, long now) {
    return now - slowAt > PASSED_MILLIS + callMillis;
  }
}
