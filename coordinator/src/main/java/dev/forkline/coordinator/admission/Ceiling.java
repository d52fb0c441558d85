package dev.forkline.coordinator.admission;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * How many live workflows a shard may have, after the node has been overloaded.
 *
 * <p>Refused clients ask again. If the door opened wide as soon as the queues had emptied, all of
 * them would come in at once, and the accepted work would wait behind theirs. So the ceiling falls
 * while the overload lasts, and rises a little at each reading after it.
 */
final class Ceiling {
  private static final int NONE = Integer.MAX_VALUE;
  private static final int LOWEST = 50;
  private static final double FALL = 0.985;
  private static final double RISE = 1.005;

  /** With no one at the ceiling, there is no crowd to hold back. */
  private static final int READINGS_TO_LIFT = 10;

  private final AtomicInteger mostLive = new AtomicInteger();
  private volatile int limit = NONE;
  private int readingsBelow;

  /** The limit, for a shard that has so many now. */
  int at(int live) {
    mostLive.accumulateAndGet(live, Math::max);
    return limit;
  }

  void read(Load.Level level) {
    int live = mostLive.getAndSet(0);
    if (level.refuses() && live > 0) {
      limit = Math.max(LOWEST, (int) (Math.min(limit, live) * FALL));
      readingsBelow = 0;
    } else if (level == Load.Level.CALM && limit != NONE) {
      readingsBelow = live < limit ? readingsBelow + 1 : 0;
      limit = readingsBelow >= READINGS_TO_LIFT ? NONE : (int) (limit * RISE) + 2;
    }
  }
}
