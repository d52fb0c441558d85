package dev.forkline.coordinator.workers;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** How many calls a worker is given between two heartbeats, while other workers have room. */
final class CallsPerBeat {
  /** What even a worker that has just started can take. */
  static final int FIRST = 32;

  private static final int MOST_GROWTH = 2;

  private final AtomicInteger given = new AtomicInteger();
  private volatile int size = FIRST;

  boolean hasRoom() {
    return given.get() < size;
  }

  void take() {
    given.incrementAndGet();
  }

  /**
   * Aims at a strain of 1. A worker of the first format reports none, and keeps its first
   * callsPerBeat.
   */
  void renew(@Nullable Float strain) {
    int last = given.getAndSet(0);
    if (strain != null) {
      int fitting = (int) (last / Math.max(strain, 1.0 / MOST_GROWTH));
      size = strain < 1.0 / MOST_GROWTH ? Math.max(FIRST, fitting) : fitting;
    }
  }
}
