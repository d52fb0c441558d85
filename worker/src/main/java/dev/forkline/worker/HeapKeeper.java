package dev.forkline.worker;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * Keeps the heap in proportion to what is live. The serial collector is the smallest, but it grows
 * its old generation to the limit before it first collects it, and the limit must be high enough
 * for a burst of large outputs. Nor does it resize its young generation in between.
 */
final class HeapKeeper implements Runnable {
  private static final long SLACK_BYTES = 8L << 20;
  private static final int GROWTH = 3;
  private static final int HEAP_PER_YOUNG = 3;
  private static final Duration PERIOD = Duration.ofSeconds(2);

  /** A busy worker's collections are long, and each holds up all its calls. So they are rare. */
  private static final int REST_PER_PAUSE = 200;

  /** Large replies leave so much garbage that a rest ends early, once it passes this. */
  private static final long MAX_EXCESS_BYTES = 256L << 20;

  /** So that a heap that was large in a burst is given back afterwards. */
  private static final int MAX_PERIODS = 150;

  /** One for the young generation's sake waits until that has cost so many times its pause. */
  private static final int YOUNG_PER_PAUSE = 2;

  @Override
  public void run() {
    try {
      while (true) {
        long began = System.nanoTime();
        System.gc();
        leaveFree(awaitNeed(Duration.ofNanos(System.nanoTime() - began)).freePercentOfOld());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns when the next full collection is due, after one that took this long. */
  private static YoungRoom awaitNeed(Duration pause) throws InterruptedException {
    long live = usedBytes();
    long youngBytes = Runtime.getRuntime().totalMemory() / HEAP_PER_YOUNG;
    long limit = GROWTH * live + SLACK_BYTES;
    long rest = pause.multipliedBy(REST_PER_PAUSE).dividedBy(PERIOD);
    long before = collectingMillis();
    for (int periods = 1; ; periods++) {
      Thread.sleep(PERIOD);
      double spent = collectingMillis() - before;
      var young =
          new YoungRoom(
              youngBytes,
              spent / (periods * PERIOD.toMillis()),
              Math.max(live, oldBytes() / GROWTH),
              Runtime.getRuntime().maxMemory());
      if (periods == MAX_PERIODS
          || oldBytes() >= limit + (periods < rest ? MAX_EXCESS_BYTES : 0)
          || (young.isCramped() && spent > YOUNG_PER_PAUSE * pause.toMillis())) {
        return young;
      }
    }
  }

  private static long collectingMillis() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }

  /** The JVM refuses a least that is above its most, even for a moment. */
  private static void leaveFree(int percent) {
    var jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    jvm.setVMOption("MinHeapFreeRatio", "0");
    jvm.setVMOption("MaxHeapFreeRatio", String.valueOf((100 + percent) / 2));
    jvm.setVMOption("MinHeapFreeRatio", String.valueOf(percent));
  }

  /**
   * At least this much is in the old generation. If young garbage counted too, a busy worker would
   * be collected in vain, and would lose the large young generation in which its calls die.
   */
  private static long oldBytes() {
    return usedBytes() - Runtime.getRuntime().totalMemory() / HEAP_PER_YOUNG;
  }

  private static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
