package dev.forkline.coordinator.shard;

/** How long the first task of each of a leader's turns has waited for it. */
final class Lag {
  private static final long NONE = Long.MIN_VALUE;

  private volatile long since = NONE;
  private double sum;
  private double squares;

  void arrived() {
    if (since == NONE) {
      since = System.nanoTime();
    }
  }

  synchronized void served(long now) {
    double waited = waiting(now);
    since = NONE;
    sum += waited;
    squares += waited * waited;
  }

  /** In milliseconds. Each wait counts by its length, since more tasks come in a long one. */
  synchronized long take(long now) {
    double open = waiting(now);
    double lag = (squares + open * open) / Math.max(1, sum + open);
    sum = 0;
    squares = 0;
    return Math.round(lag);
  }

  private double waiting(long now) {
    long began = since;
    return began == NONE ? 0 : Math.max(0, now - began) / 1e6;
  }
}
