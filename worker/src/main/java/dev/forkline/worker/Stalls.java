package dev.forkline.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * For how long a worker's thread has stood still with calls open, as in a pause or on a starved
 * machine. That is no tool's time. Thread-safe.
 */
final class Stalls {
  private static final long TICK_MILLIS = 25;

  private final ScheduledExecutorService loop;
  private final LongSupplier clock;
  private final BooleanSupplier hasCalls;
  private long dueAt = Long.MAX_VALUE;
  private long endedMillis;

  /** {@code hasCalls} is asked on the loop. */
  Stalls(ScheduledExecutorService loop, LongSupplier clock, BooleanSupplier hasCalls) {
    this.loop = loop;
    this.clock = clock;
    this.hasCalls = hasCalls;
  }

  /** Watches for as long as any call is open. */
  synchronized void watch() {
    if (dueAt == Long.MAX_VALUE) {
      dueAt = clock.getAsLong() + TICK_MILLIS;
      var _ = loop.schedule(this::tick, TICK_MILLIS, MILLISECONDS);
    }
  }

  private synchronized void tick() {
    endedMillis = millis();
    dueAt = Long.MAX_VALUE;
    if (hasCalls.getAsBoolean()) {
      watch();
    }
  }

  /** It includes a stall that has only just ended, since a time-out may run before the tick. */
  synchronized long millis() {
    long late = clock.getAsLong() - dueAt;
    return endedMillis + (late > TICK_MILLIS ? late : 0);
  }
}
