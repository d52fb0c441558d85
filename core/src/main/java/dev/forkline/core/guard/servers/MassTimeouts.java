package dev.forkline.core.guard.servers;

import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Notices that many of a server's calls time out. It may still be working on those, which no count
 * holds, and the latency of its backlog comes to pass for the usual one. So no window can be
 * believed for a while.
 */
final class MassTimeouts {
  private static final int RECENT_CALLS = 50;
  private static final double SHARE = 0.25;
  private static final long LASTS_MILLIS = 600_000;

  /** A call that fails sooner has been turned away, and leaves no work behind. */
  private static final long SLOW_MILLIS = 1_000;

  /**
   * A server that has answered this many calls since has worked off its backlog, and its latency
   * has been measured afresh. A small one gets fewer in all that time.
   */
  private static final int CLEARING_ANSWERS = 5_000;

  private double share;
  private long until;
  private long answersSince;

  void ended(@Nullable Outcome outcome, long tookMillis, long now) {
    if (outcome instanceof Outcome.Succeeded) {
      share -= share / RECENT_CALLS;
      answersSince++;
    } else if (mayLeaveWork(outcome, tookMillis)) {
      share += (1 - share) / RECENT_CALLS;
      if (share > SHARE) {
        until = now + LASTS_MILLIS;
        answersSince = 0;
      }
    }
  }

  static boolean mayLeaveWork(@Nullable Outcome outcome, long tookMillis) {
    return outcome instanceof Outcome.Unknown && tookMillis >= SLOW_MILLIS;
  }

  boolean lasts(long now) {
    return now < until && answersSince < CLEARING_ANSWERS;
  }
}
