package dev.forkline.transport.stall;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Lends the virtual threads more carriers while all of theirs are blocked.
 *
 * <p>A virtual thread keeps its carrier while it waits for a class. If the thread that loads the
 * class waits for a monitor, and a virtual thread with no carrier is next in line for that, JDK 25
 * wakes nobody. Closing a file is enough. See journal/deaf-nodes.md.
 */
final class SpareCarriers {
  private static final Duration EVERY = Duration.ofMillis(500);
  private static final int MAX_CARRIERS = 1_024;
  private static final int MAX_NUDGES = 1_024;

  /** A blocked carrier wakes now and then, to try its lock. */
  private static final long IDLE_CPU_NANOS = 1_000_000;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final JvmThreads threads = new JvmThreads();
  private final int usual = scheduler.getParallelism();
  private boolean someAreQueued;
  private long cpuNanos;

  private SpareCarriers() {}

  /** The beat stops while the virtual threads stand still. */
  static void start(StallWatchdog.Beat beat) {
    var spares = new SpareCarriers();
    Thread.ofPlatform().name("spare-carriers").daemon().start(() -> spares.run(beat));
  }

  private void run(StallWatchdog.Beat beat) {
    while (true) {
      sleepUninterruptibly(EVERY);
      if (standStill() && !threads.someWaitForADisk()) {
        lend();
      } else {
        beat.beat();
        if (!someAreQueued) {
          scheduler.setParallelism(usual);
        }
      }
    }
  }

  private void lend() {
    int blocked = scheduler.getMountedVirtualThreadCount();
    scheduler.setParallelism(Math.max(usual, Math.min(2 * blocked, MAX_CARRIERS)));
    // The scheduler starts a carrier only for new work, and only if that finds a queue empty or
    // full.
    for (int i = 0; i < MAX_NUDGES && scheduler.getMountedVirtualThreadCount() == blocked; i++) {
      Thread.startVirtualThread(() -> {});
    }
  }

  /** Whether some wait for a carrier, and no carrier has worked since the last look. */
  private boolean standStill() {
    boolean comparable = someAreQueued;
    long before = cpuNanos;
    someAreQueued = scheduler.getQueuedVirtualThreadCount() > 0;
    cpuNanos = someAreQueued ? threads.carriersCpuNanos() : 0;
    return comparable && someAreQueued && Math.abs(cpuNanos - before) < IDLE_CPU_NANOS;
  }
}
