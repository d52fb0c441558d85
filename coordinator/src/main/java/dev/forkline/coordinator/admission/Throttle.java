package dev.forkline.coordinator.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * After an overload, lets workflows in as fast as the node can run them with little delay. Every
 * namespace is allowed the same rate, so those that ask for less are not touched.
 *
 * <p>That rate is what the busiest namespace has been given lately, times a factor that falls as
 * the delay grows. The factor answers a change at once, and the average then follows it. So the
 * refused clients do not all come in at the first calm moment.
 */
final class Throttle {
  /** The factor is one at this delay. A lower one costs capacity, as batches get small. */
  private static final double TARGET_MILLIS = 150;

  /** With no delay, the factor is one plus this. */
  private static final double GAIN = 0.75;

  /** The short average follows a rise in capacity. */
  private static final double SHORT_MILLIS = 5_000;

  /** The long one remembers the capacity while a backlog drains, and nearly nothing is let in. */
  private static final double LONG_MILLIS = 20_000;

  /** The short average is this many times the long one in a surge. */
  private static final double SURGE = 1.75;

  /** For all namespaces together. */
  private static final double LEAST_PER_SECOND = 20;

  private static final double BURST_SECONDS = 0.5;
  private static final long QUIET_MILLIS_TO_OPEN = 3_000;
  private static final double FORGOTTEN_PER_SECOND = 0.01;

  private static final class Share {
    double shortPerSecond;
    double longPerSecond;

    /** Workflows let in that the allowed rate has not yet paid for. */
    double owed;
  }

  private final Map<String, Share> shares = new HashMap<>();
  private volatile boolean holding;
  private double burst = LEAST_PER_SECOND;
  private long readAt;
  private long neededAt;

  Throttle(long now) {
    readAt = now;
  }

  /** From an overload, until nobody has been turned away for a while. */
  boolean isHolding() {
    return holding;
  }

  /** Whether workflows come much faster than they did, so that a delay is about to get worse. */
  synchronized boolean isSurging() {
    return shares.values().stream()
            .mapToDouble(s -> s.shortPerSecond - SURGE * s.longPerSecond)
            .sum()
        > 0;
  }

  /** Counts a workflow in, unless it is {@code refusable} and over its namespace's rate. */
  synchronized boolean admits(String namespace, boolean refusable, long now) {
    Share share = shares.computeIfAbsent(namespace, _ -> new Share());
    if (holding && refusable && share.owed + 1 > burst) {
      neededAt = now;
      return false;
    }
    share.owed++;
    share.shortPerSecond += 1000 / SHORT_MILLIS;
    share.longPerSecond += 1000 / LONG_MILLIS;
    return true;
  }

  synchronized void read(boolean overloaded, long delayMillis, long now) {
    long elapsed = now - readAt;
    readAt = now;
    neededAt = overloaded ? now : neededAt;
    holding = overloaded || (holding && now - neededAt < QUIET_MILLIS_TO_OPEN);

    // While it is overloaded, the short average shows what came in, and not what can be carried.
    double busiest =
        shares.values().stream()
            .mapToDouble(s -> Math.max(overloaded ? 0 : s.shortPerSecond, s.longPerSecond))
            .max()
            .orElse(0);
    double least = LEAST_PER_SECOND / Math.max(1, shares.size());
    double allowed = Math.max(least, busiest * (1 + GAIN * (1 - delayMillis / TARGET_MILLIS)));
    burst = Math.max(Math.max(1, least), allowed * BURST_SECONDS);
    for (Share share : shares.values()) {
      share.shortPerSecond *= Math.exp(-elapsed / SHORT_MILLIS);
      share.longPerSecond *= Math.exp(-elapsed / LONG_MILLIS);
      share.owed = Math.max(0, Math.min(share.owed, burst) - allowed * elapsed / 1000);
    }
    shares.values().removeIf(share -> share.longPerSecond < FORGOTTEN_PER_SECOND);
  }
}
