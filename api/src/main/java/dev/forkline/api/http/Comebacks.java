package dev.forkline.api.http;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells refused clients when to ask again. If all came back each second, a long overload would
 * gather so many that refusing them took the whole node. So each gets the next free turn. A
 * namespace has its own turns, or its one refusal would wait behind another's storm.
 */
final class Comebacks {
  private static final long TURN_MILLIS = 5;

  /** Well within the 30 s after which the Java client and the command line give up. */
  private static final long LONGEST_MILLIS = 20_000;

  private final LongSupplier clockMillis;
  private final Map<@Nullable String, Long> lastTurns = new HashMap<>();

  Comebacks(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /** From 1 to 20. */
  synchronized long nextSeconds(@Nullable String namespace) {
    long now = clockMillis.getAsLong();
    long last = Math.max(lastTurns.getOrDefault(namespace, now), now);
    long turn = Math.min(last + TURN_MILLIS, now + LONGEST_MILLIS);
    lastTurns.put(namespace, turn); // Only namespaces that exist get this far, and they are few.
    return Math.ceilDiv(turn - now, 1000);
  }
}
