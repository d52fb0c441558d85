package dev.forkline.coordinator.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Whether this process has had CPU to spare since the last look. One thread looks. */
public final class Headroom {
  public static final double MAX_BUSY_SHARE = 0.7;

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private long lookedAtNanos = System.nanoTime();
  private long usedNanos = system.getProcessCpuTime();

  public boolean look() {
    return busyShare() < MAX_BUSY_SHARE;
  }

  /** Looks, and gives the share of its cores that the process has used. */
  public double busyShare() {
    long now = System.nanoTime();
    long used = system.getProcessCpuTime();
    double busyCores = (double) (used - usedNanos) / (double) (now - lookedAtNanos);
    lookedAtNanos = now;
    usedNanos = used;
    return busyCores / system.getAvailableProcessors();
  }
}
