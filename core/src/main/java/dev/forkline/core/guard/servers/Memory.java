package dev.forkline.core.guard.servers;

/**
 * Says how much of its weight older evidence keeps. It fades by rounds of calls and not by the
 * clock, so nothing is forgotten while a server is idle.
 */
final class Memory {
  private final double rounds;
  private long at;

  Memory(double rounds) {
    this.rounds = rounds;
  }

  /** Call it once for each piece of evidence. */
  double kept(double roundMillis, long now) {
    double passed = Math.clamp((now - at) / roundMillis, 0, 1);
    at = now;
    return 1 - passed / rounds;
  }
}
