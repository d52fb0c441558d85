package dev.forkline.coordinator.workers;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** How many calls a worker is given between two heartbeats, while other workers have room. */
final class CallsPerBeat {
  /** What even a worker that has just started can take. */
  static final int FIRST = 32;

  private static final int MOST_GROWTH = 2;

  /** A worker that is short of processor time shows it by this, however little it uses. */
  private static final double LATE_MILLIS = 200;

  private final AtomicInteger given = new AtomicInteger();
  private volatile int size = FIRST;

  boolean hasRoom() {
    return given.get() < size;
  }

  void take() {
    given.incrementAndGet();
  }

  /**
   * Aims at a strain of 1. A worker of the first format reports none, and stays at the first
   * number.
   *
   * @param usualLateMillis of all workers. Where they share a full machine, all are late, and to
   *     spread calls further would only make each one dearer.
   */
  void renew(@Nullable Float reported, long lateMillis, long usualLateMillis) {
    int last = given.getAndSet(0);
    if (reported != null) {
      double strain = Math.max(reported, (lateMillis - 2 * usualLateMillis) / LATE_MILLIS);
      int fitting = (int) (last / Math.max(strain, 1.0 / MOST_GROWTH));
      size = strain < 1.0 / MOST_GROWTH ? Math.max(FIRST, fitting) : fitting;
    }
  }
}
