package dev.forkline.bench.workload;

import java.util.Map;

/**
 * The writes that one workflow has finished, as a call of its own finds them.
 *
 * @param endedAt for each tool, when its latest write ended, in the workload's seconds
 */
public record OwnWrites(Map<String, Double> endedAt, double now) {
  public static final OwnWrites NONE = new OwnWrites(Map.of(), 0);

  boolean has(String tool) {
    return endedAt.containsKey(tool);
  }

  /** Negative if the workflow has not called that tool. */
  double secondsSince(String tool) {
    return now - endedAt.getOrDefault(tool, Double.POSITIVE_INFINITY);
  }
}
