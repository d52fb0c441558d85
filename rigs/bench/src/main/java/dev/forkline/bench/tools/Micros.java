package dev.forkline.bench.tools;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/** Microseconds since the epoch, on a clock that never steps once the process has started. */
public final class Micros {
  @SuppressWarnings("TimeInStaticInitializer") // The wall clock is read once, on purpose.
  private static final long OFFSET =
      ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) - System.nanoTime() / 1000;

  private Micros() {}

  public static long now() {
    return OFFSET + System.nanoTime() / 1000;
  }

  public static long of(double seconds) {
    return Math.round(seconds * 1e6);
  }

  public static void sleepUntil(long micros) {
    for (long left = micros - now(); left > 0; left = micros - now()) {
      LockSupport.parkNanos(left * 1000);
    }
  }

  public static void sleep(double seconds) {
    sleepUntil(now() + of(seconds));
  }
}
