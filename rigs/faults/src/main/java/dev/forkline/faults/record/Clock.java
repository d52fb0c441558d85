package dev.forkline.faults.record;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/** The one clock of a run. Clients and tools share a process, so their times can be compared. */
public final class Clock {
  private static final long ORIGIN = System.nanoTime();

  @SuppressWarnings("TimeInStaticInitializer") // It must be the moment of ORIGIN.
  private static final Instant STARTED = Instant.now();

  private Clock() {}

  /** Microseconds since the run began. */
  public static long now() {
    return (System.nanoTime() - ORIGIN) / 1000;
  }

  /** The time of day at zero, for finding a moment in the nodes' logs. */
  public static Instant started() {
    return STARTED;
  }

  public static long micros(Duration duration) {
    return duration.toNanos() / 1000;
  }

  public static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The run was interrupted.", e);
    }
  }

  /** Whether the condition came to hold in time. */
  public static boolean await(Duration limit, BooleanSupplier condition) {
    long deadline = now() + micros(limit);
    while (!condition.getAsBoolean()) {
      if (now() > deadline) {
        return false;
      }
      sleep(100);
    }
    return true;
  }
}
