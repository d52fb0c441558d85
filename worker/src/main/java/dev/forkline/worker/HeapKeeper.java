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

  private final YoungRoom young = new YoungRoom();

  @Override
  public void run() {
    try {
      while (true) {
        long began = System.nanoTime();
        System.gc();
        Duration pause = Duration.ofNanos(System.nanoTime() - began);
        long live = usedBytes();
        long youngBytes = Runtime.getRuntime().totalMemory() / HEAP_PER_YOUNG;
        long limit = GROWTH * live + SLACK_BYTES;
        long rest = Math.max(1, pause.multipliedBy(REST_PER_PAUSE).dividedBy(PERIOD));
        long before = collectingMillis();
        int periods = 0;
        do {
          Thread.sleep(PERIOD);
          periods++;
        } while (periods < MAX_PERIODS
            && oldBytes() < limit + (periods < rest ? MAX_EXCESS_BYTES : 0)
            && !isCramped(collectingMillis() - before, periods, pause, youngBytes));
        leaveFree(
            young.freePercentAfter(collectingMillis() - before, periods * PERIOD.toMillis(), live));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static boolean isCramped(
      long collectingMillis, int periods, Duration pause, long youngBytes) {
    return HEAP_PER_YOUNG * youngBytes < Runtime.getRuntime().maxMemory() / 2
        && YoungRoom.isCramped(
            collectingMillis, periods * PERIOD.toMillis(), pause.toMillis(), youngBytes);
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
