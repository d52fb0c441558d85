package dev.forkline.core.shard.reads;

import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.Progress;

/**
 * What is left of one read's {@code retry_for}, and of its poll's {@code for}.
 *
 * <p>It does not follow the clock. It shrinks only when it is charged, and only the tool's time is
 * charged: failed attempts, pauses, and waits at its limits. So a delay of the cluster's own can
 * make a step fail later, and never sooner.
 */
final class ReadBudget {
  /** Leaves room to add a time. */
  private static final long ENDLESS = Long.MAX_VALUE / 4;

  private long retryMillis;
  private long pollMillis = ENDLESS;

  /** Up to when it has been charged. A pause is charged as it begins, so this may lie ahead. */
  private long chargedTo;

  /** What has been added to an earlier leader's remainder. The next leader adds its own. */
  private long skewMillis;

  /** Whether {@code retry_for} runs, as it does once an attempt of the serial run's has failed. */
  private boolean started;

  ReadBudget(long retryForMillis) {
    retryMillis = retryForMillis;
  }

  /** The step's turn has come. An earlier leader's remainder already allows for the poll. */
  void takeTurn(long pollEndsAt, long now) {
    if (!started) {
      pollMillis = Math.min(ENDLESS, pollEndsAt - now);
      chargedTo = now;
    }
  }

  void start() {
    started = true;
  }

  /** Starts it with no less than this much of {@code retry_for}. */
  void startWithAtLeast(long millis) {
    retryMillis = Math.max(retryMillis, millis);
    start();
  }

  boolean hasStarted() {
    return started;
  }

  /** A call took this span of time, and brought no result. */
  void chargeCall(long from, long to) {
    retryMillis -= chargePoll(from, to);
  }

  /** Before the retries have started, a wait uses up only a poll's time. */
  void chargeWait(long from, long to) {
    long millis = chargePoll(from, to);
    retryMillis -= started ? millis : 0;
  }

  /** Returns how much of the span is new. A read can wait for another's call during a pause. */
  private long chargePoll(long from, long to) {
    long millis = Math.max(0, to - Math.max(from, chargedTo));
    pollMillis -= millis;
    chargedTo = millis > 0 ? to : chargedTo;
    return millis;
  }

  void giveBack(long millis) {
    retryMillis += millis;
    pollMillis += millis;
  }

  /** Skips no more of a pause than was given back, since all of it was charged. Returns its end. */
  long shortenPause(long givenMillis, long now) {
    long endsAt = Math.max(now, chargedTo - givenMillis);
    chargedTo = Math.min(chargedTo, endsAt);
    return endsAt;
  }

  long retryMillis() {
    return retryMillis;
  }

  /** When it would run out, if it were started by {@code from}, and all later time were charged. */
  long endsAt(long from) {
    long uncharged = Math.max(from, chargedTo);
    return Math.min((started ? uncharged : from) + retryMillis, uncharged + pollMillis);
  }

  /** Goes on from what an earlier leader logged, by a clock that may be this far off. */
  void inherit(Progress.Retry logged, long skew, long now) {
    if (logged.until() != Alarms.NEVER) {
      // The rest of a pause is given back, since a new leader does not wait out a backoff.
      chargedTo = logged.waitingSince() == 0 ? now : Math.min(now, logged.waitingSince());
      retryMillis = logged.until() + skew - chargedTo;
      pollMillis = ENDLESS;
      skewMillis = skew;
      start();
    }
  }

  /** The log holds the remainder as the distance from this time to {@link #endToLog}. */
  long chargedTo() {
    return started ? chargedTo : 0;
  }

  long endToLog(long from) {
    return started ? endsAt(from) - skewMillis : Alarms.NEVER;
  }
}
