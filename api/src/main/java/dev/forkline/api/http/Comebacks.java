package dev.forkline.api.http;

import java.util.function.LongSupplier;

/**
 * Tells refused clients when to ask again. If all came back each second, a long overload would
 * gather so many that refusing them took the whole node. So each gets the next free turn.
 */
final class Comebacks {
  private static final long TURN_MILLIS = 5;
  private static final long LONGEST_MILLIS = Integer.getInteger("x.back", 10_000);

  private final LongSupplier clockMillis;
  private long lastTurnAt = Long.MIN_VALUE;

  Comebacks(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** From 1 to 10. */
  synchronized long nextSeconds() {
    long now = clockMillis.getAsLong();
    lastTurnAt = Math.min(Math.max(lastTurnAt, now) + TURN_MILLIS, now + LONGEST_MILLIS);
    return Math.ceilDiv(lastTurnAt - now, 1000);
  }
}
