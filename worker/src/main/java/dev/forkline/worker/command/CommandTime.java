package dev.forkline.worker.command;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.worker.call.CommandOrder;
import java.util.function.LongSupplier;

/**
 * One call's time, from when it has its turn. No wait for room counts, nor a stall of the worker.
 */
final class CommandTime {
  private final CommandOrder order;
  private final LongSupplier clock;
  private final long dueAt;

  CommandTime(CommandOrder order, LongSupplier clock) {
    this.order = order;
    this.clock = clock;
    dueAt =
        clock.getAsLong() + order.verdicts().tool().timeoutMillis() - order.room().waitedMillis();
  }

  boolean mayBegin() {
    return clock.getAsLong() <= order.sendBy() && !order.room().isUnwanted();
  }

  long leftMillis() {
    long cutAt = requireNonNullElse(order.call().cutAt(), Long.MAX_VALUE);
    return Math.min(dueAt + order.room().waitedMillis(), cutAt) - clock.getAsLong();
  }
}
