package dev.forkline.core.shard.reads;

import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Progress;
import org.jspecify.annotations.Nullable;

/**
 * When one read may next be sent, and until when it is retried.
 *
 * <p>The time is the serial run's. It starts as the tool begins on the first attempt that fails in
 * the step's turn, and counts the tool's time and the pauses. Every delay of the cluster's own
 * extends it, so a fault can make a step fail later, and never sooner.
 */
final class RetryTime {
  private static final long NOT_DUE = Long.MAX_VALUE;

  /** The logged end is rounded up to this, so that a brief delay is no news. */
  private static final long LOGGED_MILLIS = 250;

  /** A tool that is down for its own reasons must not hide behind other workflows' guesses. */
  static final long CROWDED_MILLIS = 60_000;

  private long crowdedSince = Long.MAX_VALUE;
  private long until = Alarms.NEVER;

  /** What has been added to an earlier leader's end. The next leader adds its own. */
  private long skewMillis;

  /** The latest that it can be made to end at: a poll's {@code for}. */
  private long latest = Alarms.NEVER;

  private long retryAt;

  /** Since when only the cluster has kept the next attempt from leaving. */
  private long dueAt = NOT_DUE;

  /** Since when a next leader cannot know what the tool did, and must count none of the time. */
  private long unknownFrom;

  boolean hasStarted() {
    return until != Alarms.NEVER;
  }

  /** Does nothing once it has started. */
  void start(long endsAt) {
    until = until(endsAt);
  }

  long until() {
    return until;
  }

  /** When it ends, or would if it were started to end at {@code endsAt}. */
  long until(long endsAt) {
    return hasStarted() ? until : Math.min(endsAt, latest);
  }

  /** The step's turn has come. No backoff from before counts. */
  void takeTurn(long endsBy) {
    latest = endsBy;
    retryAt = 0;
    dueAt = NOT_DUE;
  }

  void extend(long millis) {
    until += until == Alarms.NEVER ? 0 : Math.max(0, millis);
    latest += latest == Alarms.NEVER ? 0 : Math.max(0, millis);
  }

  /** The cluster has made no headway since this time, or since the next attempt is due. */
  void stalledSince(long time) {
    dueAt = Math.min(dueAt, time);
  }

  /** Whether an attempt that guesses have crowded out counts for nothing, with its pause. */
  boolean excusesCrowding(long sentAt, long now) {
    crowdedSince = Math.min(crowdedSince, now);
    boolean excused = now - crowdedSince < CROWDED_MILLIS;
    if (excused) {
      stalledSince(sentAt);
    }
    return excused;
  }

  /** For how long guesses had crowded it out by this time, as far as that is excused. */
  long crowdedMillis(long time) {
    return Math.clamp(time - Math.min(time, crowdedSince), 0, CROWDED_MILLIS);
  }

  /** Whether the next attempt is due. If so, it leaves out how long the cluster took to see it. */
  boolean takeIfDue(long now) {
    if (now >= retryAt && dueAt != NOT_DUE) {
      extend(now - dueAt);
      dueAt = NOT_DUE;
      unknownFrom = now;
    }
    return now >= retryAt;
  }

  long retryAt() {
    return retryAt;
  }

  /** A pause that counts. */
  void pauseUntil(long time) {
    retryAt = time;
    dueAt = retryAt;
  }

  /** Puts the next attempt off, without ending a stall or a pause that counts. */
  void waitUntil(long time) {
    retryAt = Math.max(time, retryAt);
  }

  /** Goes on from what an earlier leader logged, by a clock that may be this far off. */
  void inherit(Progress.Retry logged, long skew, long now) {
    if (logged.until() != Alarms.NEVER) {
      until = logged.until() + skew;
      skewMillis = skew;
      extend(logged.waitingSince() == 0 ? 0 : now - logged.waitingSince());
      unknownFrom = Math.max(now, logged.waitingSince());
    }
  }

  /**
   * What a new leader must know, or null if there is nothing. {@code waitingSince} is when the read
   * began a wait that does not count, or the end of time.
   */
  Progress.@Nullable Retry toLog(
      int item,
      String tool,
      long notBefore,
      long waitingSince,
      @Nullable CallId abandoned,
      int tries) {
    if (!hasStarted()) {
      return notBefore == 0
          ? null
          : new Progress.Retry(item, tool, until, notBefore, 0, null, tries);
    }
    long rounded = Math.ceilDiv(until - skewMillis, LOGGED_MILLIS) * LOGGED_MILLIS;
    // The time of an attempt that it has given up on is the tool's, with or without a leader.
    boolean unknown = dueAt == NOT_DUE && unknownFrom > 0 && abandoned == null;
    long since = Math.min(waitingSince, unknown ? unknownFrom : dueAt);
    since = since == NOT_DUE ? 0 : Math.floorDiv(since, LOGGED_MILLIS) * LOGGED_MILLIS;
    return new Progress.Retry(item, tool, rounded, notBefore, since, abandoned, tries);
  }
}
