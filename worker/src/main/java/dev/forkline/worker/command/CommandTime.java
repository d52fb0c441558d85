package dev.forkline.worker.command;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.worker.call.CommandOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * One call's time, from when it has its turn. No wait for room counts, nor a stall of the worker.
 */
final class CommandTime {
  private static final long LOOK_MILLIS = 100;

  private final CommandOrder order;
  private final LongSupplier clock;
  private long dueAt;
  private long waitedMillis;

  CommandTime(CommandOrder order, LongSupplier clock) {
    this.order = order;
    this.clock = clock;
    begin();
  }

  /**
   * A server's start is not its tool's time. A write's leader counts from when it leaves, so it
   * begins afresh. A read's does not, so this is false if it had better be ordered again.
   */
  boolean excuseStart() {
    if (order.verdicts().write()) {
      begin();
      return true;
    }
    return leftMillis() >= order.verdicts().tool().timeoutMillis() * 9 / 10;
  }

  private void begin() {
    waitedMillis = order.room().waitedMillis();
    dueAt = clock.getAsLong() + order.verdicts().tool().timeoutMillis() - waitedMillis;
  }

  /** By {@link System#nanoTime}. */
  long dueAtNanos() {
    return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(leftMillis());
  }

  /** Whether a wait has moved the time-out since this was last asked. */
  boolean hasMoved() {
    long before = waitedMillis;
    waitedMillis = order.room().waitedMillis();
    return waitedMillis != before;
  }

  boolean mayBegin() {
    return clock.getAsLong() <= order.sendBy() && !order.room().isUnwanted();
  }

  /** How long to wait before the next look at the time. */
  long lookMillis() {
    return Math.min(leftMillis(), LOOK_MILLIS);
  }

  long leftMillis() {
    long cutAt = requireNonNullElse(order.call().cutAt(), Long.MAX_VALUE);
    return Math.min(dueAt + order.room().waitedMillis(), cutAt) - clock.getAsLong();
  }
}
