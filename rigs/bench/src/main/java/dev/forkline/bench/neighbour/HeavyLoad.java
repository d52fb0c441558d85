package dev.forkline.bench.neighbour;

import java.io.IOException;
import java.util.List;

/** What the heavy namespace does. */
interface HeavyLoad {
  /**
   * @param scale how many times its usual size the load is
   * @param deadline when its work must be over
   */
  record Terms(int scale, long deadline) {
    /** At its usual size the work must get done, so a refused client asks again. */
    long askAgainUntil() {
      return scale == 1 ? deadline : 0;
    }
  }

  /** The calls that a serial run of the accepted work makes, and the bytes that it must keep. */
  record Needs(long calls, long bytes) {}

  /** Returns once the work is over. */
  void run(Tenant tenant, Terms terms) throws IOException;

  /** Reads and checks the answers that {@link #run} did not. */
  default void check(Tenant tenant, long deadline) {}

  Needs needs();

  default boolean mayBeRefused(int scale) {
    return scale > 1;
  }

  /** Goals that only this load has. */
  default List<Goal> goals() {
    return List.of();
  }
}
