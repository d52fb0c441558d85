package dev.forkline.coordinator.admission;

import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;

/**
 * How many times the usual delay a node bears before it refuses work. A short delay warns of a long
 * one only where the cores are full and will stay so. Otherwise a refusal costs more than it saves.
 */
public final class DelayTolerance {
  /** Still bounded, since one thread, a disk or the workers may be what is full. */
  static final double WITH_IDLE_CORES = 4;

  /** Compiled code carries several times as much, and so soon works a backlog off. */
  static final double WHILE_COMPILING = 10;

  private static final double LEAST_IDLE_SHARE = 0.1;
  private static final double AMPLE_IDLE_SHARE = 0.25;

  /** Of one thread's time. A warm process still compiles a little. */
  private static final double LEAST_COMPILING = 0.3;

  private static final double AMPLE_COMPILING = 0.6;

  private static final double READINGS_AVERAGED = 5;

  private final CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
  private long readAt;
  private long compiledMillis;
  private double idle;
  private double compiling;

  /** {@code machineShare} is how much of the cores all processes use. One thread reads. */
  public void read(double machineShare, long now) {
    read(1 - machineShare, compilers.getTotalCompilationTime(), now);
  }

  void read(double idleShare, long compiledMillisSoFar, long now) {
    double compiled = (double) (compiledMillisSoFar - compiledMillis) / Math.max(1, now - readAt);
    compiledMillis = compiledMillisSoFar;
    readAt = now;
    compiling += (compiled - compiling) / READINGS_AVERAGED;
    idle = idleShare;
  }

  public boolean isCompiling() {
    return compiling > LEAST_COMPILING;
  }

  /** On a few full cores compiling takes minutes, so it excuses no overload that has lasted. */
  public double times(boolean overloadHasLasted) {
    return Math.max(
        scale(idle, LEAST_IDLE_SHARE, AMPLE_IDLE_SHARE, WITH_IDLE_CORES),
        overloadHasLasted
            ? 1
            : scale(compiling, LEAST_COMPILING, AMPLE_COMPILING, WHILE_COMPILING));
  }

  private static double scale(double value, double least, double ample, double most) {
    return 1 + (most - 1) * Math.clamp((value - least) / (ample - least), 0, 1);
  }
}
