package dev.forkline.bench.tools;

import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Workload;
import java.util.Map;

/**
 * What a tool server is told to simulate.
 *
 * @param timeScale real seconds for each second of the workload
 * @param slots how many calls each tool works on at once; a tool that is absent has no limit
 * @param holdSeconds real seconds added to each workflow's first call
 * @param keepsArgs whether the record has each call's arguments, and not only their hash
 * @param findsWrites whether it keeps its writes for a check to find
 */
public record Setup(
    Workload workload,
    long seed,
    double timeScale,
    Map<String, Integer> slots,
    double holdSeconds,
    boolean keepsArgs,
    boolean findsWrites) {
  public Setup(
      Workload workload,
      long seed,
      double timeScale,
      Map<String, Integer> slots,
      double holdSeconds,
      boolean keepsArgs) {
    this(workload, seed, timeScale, slots, holdSeconds, keepsArgs, false);
  }

  /** What the tools of a secured workload ask for. It guards nothing. */
  public String token() {
    var draw = new Draw(seed).and("token");
    return draw.hex(16) + draw.and(1).hex(16);
  }
}
