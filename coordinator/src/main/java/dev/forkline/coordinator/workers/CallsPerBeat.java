package dev.forkline.coordinator.workers;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** How many calls a worker is given between two heartbeats, while other workers have room. */
final class CallsPerBeat {
  /** What even a worker that has just started can take. */
  static final int FIRST = 32;

  private static final int MOST_GROWTH = 2;

  /** Or after each lull, the usual load would spill onto cold workers. */
  private static final double KEPT_OF_UNUSED = 0.9;

  /** A worker that is short of processor time shows it by this, however little it uses. */
  private static final double LATE_MILLIS = 200;

  private final AtomicInteger given = new AtomicInteger();
  private volatile int size = FIRST;
  private volatile int lastGiven;
  private long lastLateMillis;

  boolean hasRoom() {
    return given.get() < size;
  }

  boolean isUsed() {
    return given.get() > 0;
  }

  /** Between the last two heartbeats. */
  int lastGiven() {
    return lastGiven;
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
    lastGiven = last;
    if (reported != null) {
      // One late heartbeat is a collection's pause, which is over by now.
      long late = lateMillis - 2 * usualLateMillis;
      double strain = Math.max(reported, Math.min(late, lastLateMillis) / LATE_MILLIS);
      lastLateMillis = late;
      int fitting = (int) (last / Math.max(strain, 1.0 / MOST_GROWTH));
      int kept = strain < 1 ? Math.max(fitting, (int) (size * KEPT_OF_UNUSED)) : fitting;
      size = strain < 1.0 / MOST_GROWTH ? Math.max(FIRST, kept) : kept;
    }
  }
}
