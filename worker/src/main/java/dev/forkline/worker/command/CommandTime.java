package dev.forkline.worker.command;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.worker.call.CommandOrder;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * One call's time, from when it has its turn. No wait for room counts, nor a stall of the worker.
 */
final class CommandTime {
  private static final long LOOK_MILLIS = 100;

  private final CommandOrder order;
  private final LongSupplier clock;
  private final BooleanSupplier isPlaceWanted;
  private long dueAt;
  private long startDueAt = Long.MAX_VALUE;
  private long waitedMillis;

  CommandTime(CommandOrder order, LongSupplier clock, BooleanSupplier isPlaceWanted) {
    this.isPlaceWanted = isPlaceWanted;
    this.order = order;
    this.clock = clock;
    begin();
  }

  long now() {
    return clock.getAsLong();
  }

  /**
   * That has a time-out of its own. To the call and its leader, it is a wait. A step's own time-out
   * is made for a server that runs, so a start gets it twice.
   */
  void serverStarts() {
    Long ofStep = order.call().overdueMillis();
    startDueAt =
        now()
            + Math.min(
                order.verdicts().tool().timeoutMillis(),
                ofStep == null ? Long.MAX_VALUE : 2 * ofStep);
    order.room().beginWait();
  }

  void serverHasStarted() {
    startDueAt = Long.MAX_VALUE;
    order.room().endWait();
    begin();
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
    long cutAt = Math.min(startDueAt, requireNonNullElse(order.call().cutAt(), Long.MAX_VALUE));
    long endsAt = dueAt + order.room().waitedMillis();
    long now = clock.getAsLong();
    return givesWay(endsAt - now) ? 0 : Math.min(endsAt, cutAt) - now;
  }

  /** A read that its step has given up must not keep that step's retry, or any other, waiting. */
  private boolean givesWay(long toolsMillisLeft) {
    Long ofStep = order.call().overdueMillis();
    return ofStep != null
        && !order.verdicts().write()
        && order.verdicts().tool().timeoutMillis() - toolsMillisLeft >= ofStep
        && order.room().isUnwanted()
        && isPlaceWanted.getAsBoolean();
  }
}
