package dev.forkline.coordinator.admission;

import static java.util.Objects.requireNonNull;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import dev.forkline.coordinator.clock.ClusterClock;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Reads the heap and the disk for the node's {@link Load}. */
public final class Gauges {
  public static final long EVERY_MILLIS = 200;

  private static final long COLLECT_EVERY_MILLIS = 15_000;
  private static final double COLLECT_ABOVE = 0.65;

  private final Path data;

  /** Of the heap's pools, only those for long-lived objects support a usage threshold. */
  private final List<MemoryPoolMXBean> oldPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class);

  private long collections;
  private double shareAfterLast;
  private long collectedAt = ClusterClock.monotonicMillis();

  private final HeapTrend trend = new HeapTrend(collectedAt);

  public Gauges(Path data) {
    this.data = data;
  }

  public long diskFreeBytes() {
    return data.toFile().getUsableSpace();
  }

  /** The share of the heap that collections could not free. */
  public double heap() {
    double share = share(MemoryPoolMXBean::getUsage);
    long now = ClusterClock.monotonicMillis();
    // Much of it may be garbage, and a node that refuses work makes too little to cause a
    // collection. It would then refuse for ever.
    if (share > COLLECT_ABOVE && now - collectedAt > COLLECT_EVERY_MILLIS) {
      collectedAt = now;
      Thread.ofPlatform().name("collect").daemon().start(System::gc);
    }
    return trend.share(share, collectedShare(), now);
  }

  /** Any collection frees the large arrays that have died. */
  private double collectedShare() {
    long count = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      count += collector.getCollectionCount();
    }
    if (count != collections) { // The JVM takes a third of a millisecond to describe one.
      collections = count;
      shareAfterLast = shareAfterLastCollection();
    }
    return shareAfterLast;
  }

  private double shareAfterLastCollection() {
    return collectors.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .map(
            last -> share(pool -> requireNonNull(last.getMemoryUsageAfterGc().get(pool.getName()))))
        .orElse(0.0);
  }

  private double share(Function<MemoryPoolMXBean, MemoryUsage> usage) {
    long used = oldPools.stream().map(usage).mapToLong(MemoryUsage::getUsed).sum();
    return (double) used / Runtime.getRuntime().maxMemory();
  }
}
