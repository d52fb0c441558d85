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
  /** The factor is one at this delay. */
  private static final double TARGET_MILLIS = 100;

  /** With no delay, the factor is one plus this. */
  private static final double GAIN = 0.5;

  /** Seconds, since a workflow's cost comes over all its steps and not when it is let in. */
  private static final double MEMORY_MILLIS = 5_000;

  /** For all namespaces together. */
  private static final double LEAST_PER_SECOND = 20;

  private static final double BURST_SECONDS = 0.5;
  private static final long QUIET_MILLIS_TO_OPEN = 3_000;
  private static final double FORGOTTEN_PER_SECOND = 0.01;

  private static final class Share {
    double perSecond;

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

  /** Counts a workflow in, unless it is {@code refusable} and over its namespace's rate. */
  synchronized boolean admits(String namespace, boolean refusable, long now) {
    Share share = shares.computeIfAbsent(namespace, _ -> new Share());
    if (holding && refusable && share.owed + 1 > burst) {
      neededAt = now;
      return false;
    }
    share.owed++;
    share.perSecond += 1000 / MEMORY_MILLIS;
    return true;
  }

  synchronized void read(boolean overloaded, long delayMillis, long now) {
    long elapsed = now - readAt;
    readAt = now;
    neededAt = overloaded ? now : neededAt;
    holding = overloaded || (holding && now - neededAt < QUIET_MILLIS_TO_OPEN);

    double busiest = shares.values().stream().mapToDouble(s -> s.perSecond).max().orElse(0);
    double least = LEAST_PER_SECOND / Math.max(1, shares.size());
    double allowed = Math.max(least, busiest * (1 + GAIN * (1 - delayMillis / TARGET_MILLIS)));
    burst = Math.max(Math.max(1, least), allowed * BURST_SECONDS);
    for (Share share : shares.values()) {
      share.perSecond *= Math.exp(-elapsed / MEMORY_MILLIS);
      share.owed = Math.max(0, Math.min(share.owed, burst) - allowed * elapsed / 1000);
    }
    shares.values().removeIf(share -> share.perSecond < FORGOTTEN_PER_SECOND);
  }
}
