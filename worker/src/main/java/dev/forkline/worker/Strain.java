package dev.forkline.worker;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.forkline.core.worker.Uplink;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * How full a worker is, where 1 is as full as it should be while other workers are idle. That
 * leaves it room for a burst, and for calls that suddenly take much longer. For its own thread.
 */
final class Strain {
  private static final double CORE_SHARE = 0.5;
  private static final double CALLS_SHARE = 1.0 / 3;

  private static final long BYTES_A_CALL = 64 << 10;

  /** Bounds what one lost worker takes with it, and the ports that it uses. */
  private static final long MOST_CALLS = 16_384;

  /**
   * A process's workers share its files and heap. With an equal part each, a load would need many
   * of them, and each would wake for a single call.
   */
  private static final AtomicInteger OPEN_IN_PROCESS = new AtomicInteger();

  private final double roomInProcess;
  private int open;
  private long lookedAt = -1;
  private long usedNanos;
  private float strain;

  Strain() {
    long files =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    long fitting = Math.min(files, Runtime.getRuntime().maxMemory() / BYTES_A_CALL);
    roomInProcess = CALLS_SHARE * fitting;
  }

  /** Call it at each heartbeat. */
  void measure(int openCalls, long now) {
    long used = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long millis = Math.max(now - lookedAt, Uplink.HEARTBEAT_MILLIS);
    int inProcess = OPEN_IN_PROCESS.addAndGet(openCalls - open);
    open = openCalls;
    if (lookedAt >= 0) {
      double busy = (used - usedNanos) / 1e6 / millis / CORE_SHARE;
      double full = Math.max(inProcess / roomInProcess, openCalls / (CALLS_SHARE * MOST_CALLS));
      strain = (float) Math.max(full, busy);
    }
    lookedAt = now;
    usedNanos = used;
  }

  float get() {
    return strain;
  }

  /** Once its thread has ended. */
  void close() {
    OPEN_IN_PROCESS.addAndGet(-open);
    open = 0;
  }
}
