package dev.forkline.core.guard;

/**
 * Whether a tool's guesses are needed about as often as their odds say. The budget bounds waste at
 * what a good day needs. This cuts it to a trickle on a bad one, and the trickle shows when that is
 * over.
 */
final class Trust {
  /** The share of what was promised below which guesses count as failing. */
  private static final double FAILING = 0.6;

  /** So many needed calls are taken on faith, so that a little bad luck proves nothing. */
  private static final double FAITH = 10;

  /** Guesses let through for each needed call, while they are failing. */
  private static final double TRICKLE = 0.04;

  private static final int MEMORY_GUESSES = 200;
  private static final long MEMORY_MILLIS = 10_000;

  private final Fading promised = new Fading(MEMORY_MILLIS);
  private final Fading shortfall = new Fading(MEMORY_MILLIS);
  private double probes;

  void settled(double odds, boolean needed, long now) {
    promised.add(odds - promised.get(now) / MEMORY_GUESSES, now);
    shortfall.add(odds - (needed ? 1 : 0) - shortfall.get(now) / MEMORY_GUESSES, now);
  }

  void earn() {
    probes = Math.min(2, probes + TRICKLE);
  }

  /** Whether one more guess may start, which uses up a probe if it takes one. */
  boolean admit(long now) {
    if (shortfall.get(now) <= (1 - FAILING) * (promised.get(now) + FAITH)) {
      return true;
    }
    if (probes < 1) {
      return false;
    }
    probes--;
    return true;
  }
}
