package dev.forkline.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Has one network thread sleep until its next tick, whenever it has run out of work. */
final class TickSleeper implements SelectStrategy {
  private static final int MOST_IDLE_NAPS = 6;

  private final Cadence cadence;
  private final Cadence.Slot slot;
  private volatile @Nullable Thread thread;
  private int idleNaps;
  private long blockedAt;
  private boolean isBlocked;
  private long blockedSince;
  private long idleNanos;

  TickSleeper(Cadence cadence, Cadence.Slot slot) {
    this.cadence = cadence;
    this.slot = slot;
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (isBlocked) {
      isBlocked = false;
      idleNanos += System.nanoTime() - blockedSince;
    }
    int ready = selectNow.get();
    if (hasTasks || ready > 0) {
      return ready;
    }
    long tick = cadence.tickNanos();
    long now = System.nanoTime();
    if (tick == 0 || isQuiet(tick)) {
      isBlocked = true;
      blockedSince = now;
      return SELECT;
    }
    thread = Thread.currentThread();
    long nap = cadence.nanosUntil(slot);
    LockSupport.parkNanos(nap);
    idleNanos += Math.min(nap, System.nanoTime() - now);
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

  /**
   * For how long it has had nothing to do, which leaves out a wait for a core after a nap. Where it
   * has blocked instead, the work that woke it is included. For its own thread.
   */
  long idleNanos() {
    return idleNanos + (isBlocked ? System.nanoTime() - blockedSince : 0);
  }

  void rouse() {
    LockSupport.unpark(thread);
  }
}
