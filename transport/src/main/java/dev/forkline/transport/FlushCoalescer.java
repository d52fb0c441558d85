package dev.forkline.transport;

/**
 * Tells whether a link is busy enough to gather messages. A packet wakes threads at both ends, and
 * that costs more than a small message does. On a quiet link there is nothing to gather.
 */
final class FlushCoalescer {
  static final long GATHER_MILLIS = 4;

  private static final long WINDOW_NANOS = 100_000_000;

  /** In a window. From here on, a wait gathers two messages or more. */
  private static final int BUSY_MESSAGES = 50;

  private long windowEnd;
  private int messages;
  private boolean wasBusy;

  FlushCoalescer(long nowNanos) {
    windowEnd = nowNanos;
  }

  /** Counts messages that have just left, and says whether the next ones should wait. */
  boolean isBusyAfter(int sent, long nowNanos) {
    if (nowNanos - windowEnd >= 0) {
      wasBusy = messages >= BUSY_MESSAGES && nowNanos - windowEnd < WINDOW_NANOS;
      messages = 0;
      windowEnd = nowNanos + WINDOW_NANOS;
    }
    messages += sent;
    return wasBusy;
  }
}
