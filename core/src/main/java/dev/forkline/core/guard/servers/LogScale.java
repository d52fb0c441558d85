package dev.forkline.core.guard.servers;

/** Loads and latencies are compared as ratios, so both are kept as logarithms. */
final class LogScale {
  /** Loads are told apart to about this share. */
  static final double RUNG = 0.04;

  /** Differences well below this are the network's and the scheduler's, and slow no runbook. */
  private static final double FLOOR_MILLIS = 100;

  private LogScale() {}

  /** The highest rung that is not above this many open calls. */
  static int rung(double load) {
    return (int) (StrictMath.log(Math.max(1, load)) / RUNG + 1e-9);
  }

  static double load(int rung) {
    return StrictMath.exp(rung * RUNG);
  }

  static double level(double millis) {
    return StrictMath.log(millis + FLOOR_MILLIS);
  }

  static double millis(double level) {
    return StrictMath.exp(level) - FLOOR_MILLIS;
  }
}
