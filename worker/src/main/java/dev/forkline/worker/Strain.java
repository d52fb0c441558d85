package dev.forkline.worker;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.forkline.core.worker.Uplink;
import java.lang.management.ManagementFactory;

/**
 * How full a worker is, where 1 is as full as it should be while other workers are idle. That
 * leaves it room for a burst, and for calls that suddenly take much longer. For its own thread.
 */
final class Strain {
  private static final double CORE_SHARE = 0.5;
  private static final double CALLS_SHARE = 1.0 / 3;

  private static final long BYTES_A_CALL = 64 << 10;

  /** Bounds what one lost worker takes with it, and the ports that it uses. */
  private static final long MOST_CALLS = 8_192;

  private final double roomForCalls;
  private long lookedAt = -1;
  private long usedNanos;
  private float strain;

  /** The process's files and heap are shared by {@code workers}. */
  Strain(int workers) {
    long files =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    long fitting = Math.min(files, Runtime.getRuntime().maxMemory() / BYTES_A_CALL) / workers;
    roomForCalls = CALLS_SHARE * Math.clamp(fitting, 1, MOST_CALLS);
  }

  /** Call it at each heartbeat. */
  void measure(int openCalls, long now) {
    long used = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long millis = Math.max(now - lookedAt, Uplink.HEARTBEAT_MILLIS);
    if (lookedAt >= 0) {
      double busy = (used - usedNanos) / 1e6 / millis / CORE_SHARE;
      strain = (float) Math.max(openCalls / roomForCalls, busy);
    }
    lookedAt = now;
    usedNanos = used;
  }

  float get() {
    return strain;
  }
}
