package dev.forkline.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.forkline.coordinator.process.Threads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times how long a little work waits for a core, twice a second. A thread that only woke up would
 * learn nothing, since the kernel lets a sleeper in ahead of busy threads.
 */
final class CpuTimer implements AutoCloseable {
  /** Several turns on a contended core, since a sleeper is often given its first at once. */
  private static final long WORK_NANOS = MILLISECONDS.toNanos(10);

  private static final long MEAN_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ScheduledExecutorService thread = Threads.pool("cpu-timer", 1);
  private final long[] recentNanos = new long[3];
  private int next;
  private volatile long waitMillis;

  /** The median of the last few waits. */
  long waitMillis() {
    return waitMillis;
  }

  /** At uneven times, so that it cannot fall in step with a quota's period. */
  void schedule() {
    long pause =
        ThreadLocalRandom.current().nextLong(MEAN_PAUSE_NANOS / 2, MEAN_PAUSE_NANOS * 3 / 2);
    long dueAt = System.nanoTime() + pause;
    thread.schedule(() -> sample(dueAt), pause, NANOSECONDS);
  }

  private void sample(long dueAt) {
    long before = threads.getCurrentThreadCpuTime();
    long worked = 0;
    while (before >= 0 && worked < WORK_NANOS) {
      worked = threads.getCurrentThreadCpuTime() - before;
    }
    recentNanos[next] = Math.max(0, System.nanoTime() - dueAt - worked);
    next = (next + 1) % recentNanos.length;
    waitMillis =
        NANOSECONDS.toMillis(Arrays.stream(recentNanos).sorted().toArray()[recentNanos.length / 2]);
    schedule();
  }

  @Override
  public void close() {
    thread.close();
  }
}
