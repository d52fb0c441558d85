package dev.forkline.faults.cluster;

import java.time.Duration;
import java.util.Set;

/**
 * How a run's cluster is built.
 *
 * @param shards at the founding, or 0 for the default
 * @param replicas of each shard, and so how many coordinators found it
 * @param pool whether the main namespace's tools are called by the workers of a pool
 * @param history for how long ended workflows are kept, or zero for the default
 * @param needs what the run's faults need of the machine
 */
public record Setup(
    int shards,
    int replicas,
    boolean tls,
    boolean pool,
    Duration history,
    Set<FaultKind.Need> needs) {
  /** What {@code forkline up} gives by itself. */
  public static final Setup PLAIN = new Setup(0, 3, false, false, Duration.ZERO, Set.of());

  /** How many replicas may fail at once. */
  int minority() {
    return replicas / 2;
  }
}
