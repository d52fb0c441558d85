package dev.forkline.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Has one network thread sleep until its next tick, whenever it has run out of work. */
final class Naps implements SelectStrategy {
  private static final int MOST_IDLE_NAPS = 6;

  private final Cadence cadence;
  private final Cadence.Slot slot;
  private volatile @Nullable Thread thread;
  private int idleNaps;
  private long blockedAt;

  Naps(Cadence cadence, Cadence.Slot slot) {
    this.cadence = cadence;
    this.slot = slot;
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    long tick = cadence.tickNanos();
    if (tick == 0 || isQuiet(tick)) {
      return SELECT;
    }
    int ready = selectNow.get();
    if (ready > 0) {
      return ready;
    }
    thread = Thread.currentThread();
    LockSupport.parkNanos(cadence.nanosUntil(slot));
    ready = selectNow.get();
    idleNaps = ready > 0 ? 0 : idleNaps + 1;
    return ready;
  }

  /**
   * A thread that has none of the busy links wakes for each event, until two come close together.
   */
  private boolean isQuiet(long tickNanos) {
    if (idleNaps < MOST_IDLE_NAPS) {
      return false;
    }
    long before = blockedAt;
    blockedAt = System.nanoTime();
    return blockedAt - before > 2 * tickNanos;
  }

  void rouse() {
    LockSupport.unpark(thread);
  }
}
