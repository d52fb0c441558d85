package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Timers that are nearly always cancelled, such as time-outs. Each enters the loop's own queue only
 * in its last second, since to join and leave a heap of thousands costs many cache misses. Call it
 * on the loop.
 */
final class RareTimers {
  private static final long SPAN_MILLIS = 1_000;

  /** A cancelled timer is kept until its second, so those further off go to the loop at once. */
  private static final long FURTHEST_MILLIS = 120_000;

  /** One that is set. */
  static final class Pending {
    private final long dueAt;
    private @Nullable Runnable task;
    private @Nullable Future<?> queued;

    private Pending(long dueAt, Runnable task) {
      this.dueAt = dueAt;
      this.task = task;
    }

    void cancel() {
      task = null;
      if (queued != null) {
        queued.cancel(false);
      }
    }
  }

  private final ScheduledExecutorService loop;
  private final LongSupplier clock;
  private final Map<Long, List<Pending>> bySpan = new HashMap<>();

  RareTimers(ScheduledExecutorService loop, LongSupplier clock) {
    this.loop = loop;
    this.clock = clock;
  }

  Pending at(long dueAt, Runnable task) {
    var timer = new Pending(dueAt, task);
    long span = dueAt - Math.floorMod(dueAt, SPAN_MILLIS);
    List<Pending> together = bySpan.get(span);
    if (together == null) {
      long ahead = span - clock.getAsLong();
      if (ahead <= 0 || ahead > FURTHEST_MILLIS) {
        enqueue(timer);
        return timer;
      }
      together = open(span, ahead);
    }
    together.add(timer);
    return timer;
  }

  private List<Pending> open(long span, long aheadMillis) {
    var together = new ArrayList<Pending>();
    bySpan.put(span, together);
    Runnable begin =
        () -> {
          bySpan.remove(span);
          together.forEach(this::enqueue);
        };
    var _ = loop.schedule(begin, aheadMillis, MILLISECONDS);
    return together;
  }

  private void enqueue(Pending timer) {
    if (timer.task != null) {
      timer.queued = loop.schedule(timer.task, timer.dueAt - clock.getAsLong(), MILLISECONDS);
    }
  }
}
