package dev.forkline.faults.cluster;

import java.time.Duration;
import java.util.Set;

/**
 * How a run's cluster is built.
 *
 * @param shards at the founding, or 0 for the default
 * @param coordinators at the founding
 * @param replicas of each shard
 * @param pool whether the main namespace's tools are called by the workers of a pool
 * @param growing whether faults of replicas strike in the middle of growths
 * @param history for how long ended workflows are kept, or zero for the default
 * @param needs what the run's faults need of the machine
 */
public record Setup(
    int shards,
    int coordinators,
    int replicas,
    boolean tls,
    boolean pool,
    boolean growing,
    Duration history,
    Set<FaultKind.Need> needs) {
  /** What {@code forkline up} gives by itself. */
  public static final Setup PLAIN =
      new Setup(0, 3, 3, false, false, false, Duration.ZERO, Set.of());

  /** Whether it spans two big regions and a witness. */
  public boolean hasRegions() {
    return needs.contains(FaultKind.Need.REGIONS);
  }

  /** How many replicas may fail at once. */
  int minority() {
    return replicas / 2;
  }
}
