package dev.forkline.core.speculation;

/** The calls that one namespace has lately needed and wasted on this node. */
final class Ledger {
  /** Remembers about the last 3,000 steps, which evens out the luck of single workflows. */
  private static final double KEPT = 1 - 1 / 3_000.0;

  /** Keeps a namespace's first few wasted calls from looking like a trend. */
  private static final double HEAD_START_CALLS = 20;

  private double needed;
  private double wasted;
  private volatile double waste;

  /** Counts one confirmed step's calls. */
  synchronized void add(int neededCalls, int wastedCalls) {
    needed = needed * KEPT + neededCalls;
    wasted = wasted * KEPT + wastedCalls;
    waste = wasted / (needed + HEAD_START_CALLS);
  }

  /** Wasted calls for each needed one. */
  double waste() {
    return waste;
  }
}
