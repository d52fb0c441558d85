package dev.forkline.coordinator.admission;

/**
 * How full the node is.
 *
 * @param heap the share of the heap that collections could not free
 * @param lagMillis how long events have been waiting for leaders, or calls for workers, at the
 *     least, for a while
 */
public record Load(double heap, long lagMillis, long diskFreeBytes) {
  /** What the node does about it. Each level includes those before it. */
  enum Level {
    CALM,
    STOP_GUESSING,
    REFUSE_THE_BIGGEST,
    REFUSE_ALL;

    boolean refuses() {
      return compareTo(REFUSE_THE_BIGGEST) >= 0;
    }
  }

  private static final long DISK_RESERVE_BYTES = 256L << 20;

  Level level() {
    if (heap > 0.85 || lagMillis > 2_000 || diskFreeBytes < DISK_RESERVE_BYTES) {
      return Level.REFUSE_ALL;
    } else if (heap > 0.75 || lagMillis > 200) {
      return Level.REFUSE_THE_BIGGEST;
    }
    return heap > 0.7 || lagMillis > 100 ? Level.STOP_GUESSING : Level.CALM;
  }

  String cause() {
    if (diskFreeBytes < DISK_RESERVE_BYTES) {
      return "The coordinator's disk is nearly full.";
    }
    return heap > 0.75
        ? "The coordinator's memory is nearly full."
        : "The coordinator is overloaded.";
  }
}
