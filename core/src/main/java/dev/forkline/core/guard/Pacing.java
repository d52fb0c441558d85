package dev.forkline.core.guard;

/** How often gates and ledgers speak. */
final class Pacing {
  /** A lease outlasts several elections of its keeper. */
  static final long LEASE_MILLIS = 15_000;

  static final long IDLE_MILLIS = 2_500;
  static final long BUSY_MILLIS = 100;

  /** When no node has used a tool for this long, its ledger takes every share back, and closes. */
  static final long UNUSED_MILLIS = 10_000;

  /** How often a node looks whether a tool that declares nothing is still in use. */
  static final long UNDECLARED_MILLIS = 30_000;

  /** The least pause, however urgent the news. */
  static final long URGENT_MILLIS = 4;

  private Pacing() {}

  /** A large share rides out a longer pause, and many buckets make a long message. */
  static long urgentMillis(int slots, int buckets) {
    return URGENT_MILLIS + Math.min(16, slots / 8) + buckets / 10;
  }
}
