package dev.forkline.faults.cluster;

import java.util.EnumSet;

/** The faults that a run draws from. */
public enum FaultKind {
  KILL_COORDINATOR,
  PAUSE_COORDINATOR,
  STOP_COORDINATOR,
  WIPE_DISK,
  ROLL_BACK_DISK,
  CORRUPT_DISK,
  /** One replica lags, another returns with an old disk, and the only one that knows is paused. */
  FORGETFUL_MAJORITY,
  KILL_ALL,
  /** Adds a fourth coordinator, or removes it. */
  MOVE_SHARDS,
  ISOLATE_COORDINATOR,
  ONE_WAY_PARTITION,
  FLAPPING_PARTITION,
  KILL_WORKER,
  PAUSE_WORKER,
  STOP_WORKER,
  ISOLATE_WORKER,
  GUESSING_OFF;

  public boolean isPartition() {
    return EnumSet.of(ISOLATE_COORDINATOR, ONE_WAY_PARTITION, FLAPPING_PARTITION, ISOLATE_WORKER)
        .contains(this);
  }

  /** Whether it leaves the replicas alone, and so may overlap with a fault that does not. */
  boolean sparesReplicas() {
    return EnumSet.of(KILL_WORKER, PAUSE_WORKER, STOP_WORKER, ISOLATE_WORKER, GUESSING_OFF)
        .contains(this);
  }

  boolean losesWorkers() {
    return EnumSet.of(KILL_WORKER, PAUSE_WORKER, ISOLATE_WORKER, KILL_ALL).contains(this);
  }

  /** Whether it runs {@code up}, which would also start a worker that another fault has stopped. */
  boolean runsUp() {
    return this == KILL_ALL || this == MOVE_SHARDS;
  }
}
