package dev.forkline.core.speculation;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * What hedges of one {@link HedgeTime} have been seen to do at one tool, and how many may start.
 */
final class HedgeRecord {
  /** A payoff covers about this many hedges. */
  private static final int MEMORY = 200;

  /** Where hedges are not seen to pay, one is tried for this many needed calls. */
  private static final double CALLS_PER_TRIAL = 400;

  /** The first trials at a tool follow each other at once, so that it is soon known. */
  private static final int FIRST_TRIALS = 5;

  /**
   * When a whole tool slows down, all its calls are late, and hedging them would double its load.
   */
  private static final double CALLS_PER_LATE_HEDGE = 10;

  /**
   * Sums over some hedges.
   *
   * @param savedMillis by how much they beat their first attempts
   * @param tookMillis their own time at the tool
   * @param usualMillis the mean time of their steps, by which steps of all sizes can share a record
   */
  @Since(Formats.SECOND)
  record Payoff(double hedges, double savedMillis, double tookMillis, double usualMillis) {
    static final Payoff NONE = new Payoff(0, 0, 0, 0);

    /** What a hedge of a step with this mean time is likely to save. */
    double saves(double meanMillis) {
      return usualMillis == 0 ? 0 : meanMillis * savedMillis / usualMillis;
    }

    /** How long that hedge is likely to take. */
    double takes(double meanMillis) {
      return usualMillis == 0 ? meanMillis : meanMillis * tookMillis / usualMillis;
    }
  }

  private final HedgeTime time;
  private volatile Payoff payoff = Payoff.NONE;

  private volatile double callsSinceLastHedge;
  private volatile long started;
  private double lateHedges = CALLS_PER_LATE_HEDGE;

  HedgeRecord(HedgeTime time) {
    this.time = time;
  }

  HedgeTime time() {
    return time;
  }

  Payoff payoff() {
    return payoff;
  }

  /** Trials are rare, so each counts. Where hedges pay, a node soon has enough of its own. */
  boolean isShortOfLessons() {
    Payoff seen = payoff;
    return seen.hedges() < MEMORY / 2.0
        || seen.savedMillis() <= WastePrice.LOWEST * seen.tookMillis();
  }

  synchronized void learn(Payoff hedge) {
    double kept = 1 - 1.0 / MEMORY;
    payoff =
        new Payoff(
            payoff.hedges() * kept + hedge.hedges(),
            payoff.savedMillis() * kept + hedge.savedMillis(),
            payoff.tookMillis() * kept + hedge.tookMillis(),
            payoff.usualMillis() * kept + hedge.usualMillis());
  }

  synchronized void needed(int calls) {
    callsSinceLastHedge += calls;
    lateHedges = Math.min(lateHedges + calls / CALLS_PER_LATE_HEDGE, CALLS_PER_LATE_HEDGE);
  }

  boolean isTrialDue() {
    return callsSinceLastHedge >= CALLS_PER_TRIAL || (payoff.hedges() < FIRST_TRIALS && isNew());
  }

  /** One hedge at the start shows whether attempts differ at all. Only then do more follow. */
  private boolean isNew() {
    return switch (time) {
      case AT_START ->
          started < FIRST_TRIALS
              && (payoff.hedges() == 0
                  ? started == 0
                  : payoff.savedMillis() > WastePrice.LOWEST / 4 * payoff.tookMillis());
      case LATE -> false;
      case VERY_LATE -> true;
    };
  }

  /** Whether so many more late hedges may start now. */
  synchronized boolean hasRoomFor(int hedges) {
    return lateHedges >= hedges;
  }

  synchronized void started() {
    started++;
    callsSinceLastHedge = 0;
    lateHedges = Math.max(0, lateHedges - 1);
  }
}
