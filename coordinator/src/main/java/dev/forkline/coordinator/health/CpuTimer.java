package dev.forkline.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.OperatingSystemMXBean;
import dev.forkline.coordinator.process.Threads;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * Times how long a little work waits for a core, twice a second. A thread that only wakes up learns
 * little, since the kernel lets a sleeper in ahead of busy threads. But the work is dear, so it is
 * done only while something hints at a shortage.
 */
final class CpuTimer implements AutoCloseable {
  /** Several turns on a contended core, since a sleeper is often given its first at once. */
  private static final long WORK_NANOS = MILLISECONDS.toNanos(10);

  private static final long MEAN_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private static final long LATE_WAKE_NANOS = MILLISECONDS.toNanos(4);

  private final BooleanSupplier isSuspect;
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final ScheduledExecutorService thread = Threads.pool("cpu-timer", 1);
  private final IdleCores idle = new IdleCores();
  private final long[] recentNanos = new long[3];
  private int next;
  private volatile long dueAt;
  private volatile long waitMillis;
  private volatile double machineShare;

  CpuTimer(BooleanSupplier isSuspect) {
    this.isSuspect = isSuspect;
  }

  /** The median of the last few waits, or the present one if that is longer. */
  long waitMillis() {
    return Math.max(waitMillis, NANOSECONDS.toMillis(System.nanoTime() - dueAt - WORK_NANOS));
  }

  /** How much of the machine's cores, or its container's, all processes together use. */
  double machineShare() {
    return machineShare;
  }

  /** At uneven times, so that it cannot fall in step with a quota's period. */
  void schedule() {
    long pause =
        ThreadLocalRandom.current().nextLong(MEAN_PAUSE_NANOS / 2, MEAN_PAUSE_NANOS * 3 / 2);
    dueAt = System.nanoTime() + pause;
    thread.schedule(this::sample, pause, NANOSECONDS);
  }

  private void sample() {
    // On a full machine too, or a peer that does the work would take this node for a quicker one.
    boolean hinted =
        isSuspect.getAsBoolean()
            || machineShare >= Vitals.CROWDED_SHARE
            || System.nanoTime() - dueAt > LATE_WAKE_NANOS
            || Arrays.stream(recentNanos).anyMatch(wait -> wait > 2 * WORK_NANOS);
    long worked = hinted ? work() : 0;
    recentNanos[next] = Math.max(0, System.nanoTime() - dueAt - worked);
    next = (next + 1) % recentNanos.length;
    waitMillis =
        NANOSECONDS.toMillis(Arrays.stream(recentNanos).sorted().toArray()[recentNanos.length / 2]);
    machineShare = (machineShare + Math.max(system.getCpuLoad(), 1 - idle.share())) / 2;
    schedule();
  }

  private long work() {
    long before = threads.getCurrentThreadCpuTime();
    long worked = 0;
    while (before >= 0 && worked < WORK_NANOS) {
      worked = threads.getCurrentThreadCpuTime() - before;
    }
    return worked;
  }

  @Override
  public void close() {
    thread.close();
  }
}
