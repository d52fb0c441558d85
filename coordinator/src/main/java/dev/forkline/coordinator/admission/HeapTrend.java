package dev.forkline.coordinator.admission;

/** Tells a heap that is full from one that large values are only passing through. */
final class HeapTrend {
  /** For so long a heap must be nearly full before namespaces that use little are refused too. */
  private static final long LASTING_MILLIS = 3_000;

  private static final double NO_TIME_TO_WAIT = 0.95;

  private long roomyAt;

  HeapTrend(long now) {
    roomyAt = now;
  }

  /** The share to go by, given what is in use now and what was after the last collection. */
  double share(double used, double collected, long now) {
    double kept = Math.min(used, collected);
    roomyAt = kept > Load.FULL_HEAP ? roomyAt : now;
    return kept > NO_TIME_TO_WAIT || now - roomyAt >= LASTING_MILLIS
        ? kept
        : Math.min(kept, Load.FULL_HEAP);
  }
}
