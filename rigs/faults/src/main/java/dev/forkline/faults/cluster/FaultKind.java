package dev.forkline.faults.cluster;

import java.util.EnumSet;
import java.util.Set;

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
  GUESSING_OFF,
  /** Starts a node with a wrong time of day, makes that jump, and leaves it wrong. */
  COORDINATOR_CLOCK,
  WORKER_CLOCK,
  FULL_DISK,
  SLOW_DISK,
  /** Every coordinator dies, and loses what it had not synced. */
  POWER_CUT,
  /** A coordinator runs for only a twentieth of the time, in slices too short to look dead. */
  STARVED_CPU,
  /** Every write waits, for long enough that a node which keeps its shards would stall them. */
  CRAWLING_DISK,
  /** Between two coordinators only: their links, their Raft connections, or both. */
  LINK_PARTITION,
  /** Between one worker and one coordinator only, which is no excuse for a doubt. */
  WORKER_LINK_PARTITION,
  /**
   * While a minority is dead, one more is killed and started. The cluster must serve without them.
   */
  SECOND_CRASH,
  /** Doubles the shards, up to 48. */
  GROW_SHARDS,
  /** The same, and kills a coordinator at one of the growth's stages. */
  KILL_WHILE_GROWING,
  PAUSE_WHILE_GROWING,
  /** Every node of a region falls silent and loses power. It returns with its disks. */
  LOSE_REGION,
  /** A region hears no other. Its nodes still reach each other, the clients and the tools. */
  ISOLATE_REGION,
  /** A region is lost or cut off until its replicas are rebuilt. Then another machine reboots. */
  OUTLAST_REGION;

  /** What some faults need of the machine, each named as the option that grants it. */
  public enum Need {
    PARTITIONS,
    CLOCKS,
    DISKS,
    REGIONS
  }

  public boolean isPossibleWith(Set<Need> granted) {
    return switch (this) {
      case ISOLATE_COORDINATOR,
          ONE_WAY_PARTITION,
          FLAPPING_PARTITION,
          ISOLATE_WORKER,
          LINK_PARTITION,
          WORKER_LINK_PARTITION ->
          granted.contains(Need.PARTITIONS);
      case COORDINATOR_CLOCK, WORKER_CLOCK -> granted.contains(Need.CLOCKS);
      case FULL_DISK, SLOW_DISK, CRAWLING_DISK, POWER_CUT -> granted.contains(Need.DISKS);
      case LOSE_REGION, ISOLATE_REGION, OUTLAST_REGION -> granted.contains(Need.REGIONS);
      default -> true;
    };
  }

  /** Whether it leaves the replicas alone, and so may overlap with a fault that does not. */
  boolean sparesReplicas() {
    return EnumSet.of(
            KILL_WORKER,
            PAUSE_WORKER,
            STOP_WORKER,
            ISOLATE_WORKER,
            GUESSING_OFF,
            WORKER_CLOCK,
            WORKER_LINK_PARTITION)
        .contains(this);
  }

  /** Whether, of five replicas, it strikes two. */
  boolean strikesAMinority() {
    return EnumSet.of(KILL_COORDINATOR, PAUSE_COORDINATOR, WIPE_DISK, FORGETFUL_MAJORITY)
        .contains(this);
  }

  boolean grows() {
    return EnumSet.of(GROW_SHARDS, KILL_WHILE_GROWING, PAUSE_WHILE_GROWING).contains(this);
  }

  boolean losesWorkers() {
    return EnumSet.of(KILL_WORKER, PAUSE_WORKER, ISOLATE_WORKER, KILL_ALL).contains(this)
        || strikesARegion();
  }

  boolean strikesARegion() {
    return EnumSet.of(LOSE_REGION, ISOLATE_REGION, OUTLAST_REGION).contains(this);
  }

  /** Whether it runs {@code up}, which would also start a worker that another fault has stopped. */
  boolean runsUp() {
    return this == KILL_ALL || this == MOVE_SHARDS;
  }
}
