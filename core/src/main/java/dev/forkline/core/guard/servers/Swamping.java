package dev.forkline.core.guard.servers;

import dev.forkline.core.protocol.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Notices that many of a server's calls time out. It may still be working on those, which no count
 * holds, and the latency of its backlog comes to pass for the usual one. So no window can be
 * believed for a while.
 */
final class Swamping {
  private static final int RECENT_CALLS = 50;
  private static final double SHARE = 0.25;
  private static final long LASTS_MILLIS = 600_000;

  /** A call that fails sooner has been turned away, and leaves no work behind. */
  private static final long SLOW_MILLIS = 1_000;

  private double share;
  private long until;

  void ended(@Nullable Outcome outcome, long tookMillis, long now) {
    if (outcome instanceof Outcome.Succeeded) {
      share -= share / RECENT_CALLS;
    } else if (mayLeaveWork(outcome, tookMillis)) {
      share += (1 - share) / RECENT_CALLS;
      if (share > SHARE) {
        begin(now);
      }
    }
  }

  static boolean mayLeaveWork(@Nullable Outcome outcome, long tookMillis) {
    return outcome instanceof Outcome.Unknown && tookMillis >= SLOW_MILLIS;
  }

  void begin(long now) {
    until = now + LASTS_MILLIS;
  }

  boolean lasts(long now) {
    return now < until;
  }
}
