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

  /**
   * On a starved machine its thread never gets that share. This is well above it, since where all
   * workers are on one full machine, to wake more of them makes each call dearer.
   */
  private static final double AWAKE_SHARE = 0.75;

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
  private long idleNanos;
  private double lastAwake;
  private float strain;

  Strain() {
    long files =
        ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
            .getMaxFileDescriptorCount();
    long fitting = Math.min(files, Runtime.getRuntime().maxMemory() / BYTES_A_CALL);
    roomInProcess = CALLS_SHARE * fitting;
  }

  /** Call it at each heartbeat. {@code idle} is for how long its thread has ever had no work. */
  void measure(int openCalls, long idle, long now) {
    long used = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long millis = Math.max(now - lookedAt, Uplink.HEARTBEAT_MILLIS);
    int inProcess = OPEN_IN_PROCESS.addAndGet(openCalls - open);
    open = openCalls;
    if (lookedAt >= 0) {
      double busy = (used - usedNanos) / 1e6 / millis / CORE_SHARE;
      double full = Math.max(inProcess / roomInProcess, openCalls / (CALLS_SHARE * MOST_CALLS));
      double awake = (now - lookedAt - (idle - idleNanos) / 1e6) / millis / AWAKE_SHARE;
      // Once may be a collection's pause, which is over by now.
      strain = (float) Math.max(Math.max(full, busy), Math.min(awake, lastAwake));
      lastAwake = awake;
    }
    lookedAt = now;
    usedNanos = used;
    idleNanos = idle;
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
