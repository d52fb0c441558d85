package dev.forkline.core.sharing;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongConsumer;

/** Actions that are due later. Each must be harmless when it finds nothing to do. */
final class Timers {
  static final long NEVER = Long.MAX_VALUE;

  private record Due(long at, long order, Timer timer) {}

  private final Queue<Due> queue =
      new PriorityQueue<>(Comparator.comparingLong(Due::at).thenComparingLong(Due::order));
  private long made;

  long nextAt() {
    return queue.isEmpty() ? NEVER : queue.element().at();
  }

  void runDue(long now) {
    while (nextAt() <= now) {
      Due due = queue.remove();
      if (due.timer().at == due.at()) {
        due.timer().at = NEVER;
        due.timer().action.accept(now);
      }
    }
  }

  /** One action, which is given the time. */
  final class Timer {
    private final LongConsumer action;
    private long at = NEVER;

    Timer(LongConsumer action) {
      this.action = action;
    }

    void runBy(long time) {
      if (time < at) {
        at = time;
        queue.add(new Due(time, made++, this));
      }
    }
  }
}
