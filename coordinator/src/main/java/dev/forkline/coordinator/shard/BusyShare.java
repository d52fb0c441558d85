package dev.forkline.coordinator.shard;

import static java.util.concurrent.TimeUnit.SECONDS;

/** How much of the time one leader runs. It uses one thread at a time, so it is full at 100%. */
final class BusyShare {
  /** Long enough that loading a shard, or one burst, counts for little. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(20);

  private long since;
  private long busyNanos;
  private int percent;

  BusyShare(long nowNanos) {
    since = nowNanos;
  }

  void ran(long fromNanos, long toNanos) {
    busyNanos += toNanos - fromNanos;
    if (toNanos - since >= WINDOW_NANOS) {
      percent = (int) (100 * busyNanos / (toNanos - since));
      since = toNanos;
      busyNanos = 0;
    }
  }

  /** Of the last whole window. */
  int percent() {
    return percent;
  }
}
