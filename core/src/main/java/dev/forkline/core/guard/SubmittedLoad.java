package dev.forkline.core.guard;

/**
 * How much submitted workflows use one tool on one node. A server's window grows only when it is
 * filled, so preparations that left room which nobody wants would stay at the first window for
 * ever.
 */
final class SubmittedLoad {
  private static final long RECENT_MILLIS = 2_000;

  /** Allows for the guesses that follow a call, and for those of other nodes. */
  private static final int ROOM_PER_CALL = 4;

  private final FadingSum recent = new FadingSum(RECENT_MILLIS);
  private int open;

  void opened(CallPermit pass, long now) {
    if (isRival(pass)) {
      open++;
      recent.add(1, now);
    }
  }

  void ended(CallPermit pass) {
    open -= isRival(pass) ? 1 : 0;
  }

  private static boolean isRival(CallPermit pass) {
    return pass.bid == null || !pass.bid.prepared();
  }

  /** The most places that a preparation need leave free in a window. */
  long roomToKeep(long now) {
    return Math.round(ROOM_PER_CALL * (open + recent.get(now)));
  }
}
