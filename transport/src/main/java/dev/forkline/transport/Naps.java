package dev.forkline.transport;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Has one network thread sleep until its next tick, whenever it has run out of work. */
final class Naps implements SelectStrategy {
  private final Cadence cadence;
  private final Cadence.Slot slot;
  private volatile @Nullable Thread thread;

  Naps(Cadence cadence, Cadence.Slot slot) {
    this.cadence = cadence;
    this.slot = slot;
  }

  @Override
  public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
    if (hasTasks) {
      return selectNow.get();
    }
    if (cadence.tickNanos() == 0) {
      return SELECT;
    }
    int ready = selectNow.get();
    if (ready > 0) {
      return ready;
    }
    thread = Thread.currentThread();
    LockSupport.parkNanos(cadence.nanosUntil(slot));
    return selectNow.get();
  }

  void rouse() {
    LockSupport.unpark(thread);
  }
}
