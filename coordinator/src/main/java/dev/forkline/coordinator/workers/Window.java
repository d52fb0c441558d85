package dev.forkline.coordinator.workers;

import dev.forkline.core.worker.Uplink;

/**
 * How many calls a worker may be given between two of its heartbeats.
 *
 * <p>An overloaded worker falls silent, and its reads start again on the others, which then fall
 * silent too. So a worker that beats late gets less, the later it is, and earns the rest back by
 * beating on time. One that has never been late has no limit.
 */
final class Window {
  private static final long LATE_MILLIS = 2 * Uplink.HEARTBEAT_MILLIS;
  private static final int SMALLEST = 4;
  private static final int UNLIMITED = 1 << 20;

  private int size = UNLIMITED;
  private int given;

  synchronized boolean take() {
    if (given >= size) {
      return false;
    }
    given++;
    return true;
  }

  /** {@code gapMillis} is on the worker's clock, so a pause of this node does not count. */
  synchronized void beat(long gapMillis) {
    size =
        gapMillis > LATE_MILLIS
            ? Math.max(SMALLEST, (int) (given * Uplink.HEARTBEAT_MILLIS / gapMillis))
            : Math.min(UNLIMITED, size + size / 2);
    given = 0;
  }
}
