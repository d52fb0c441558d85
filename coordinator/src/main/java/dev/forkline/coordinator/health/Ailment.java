package dev.forkline.coordinator.health;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** Why a coordinator is sick: its shards are better led by others. */
@Since(Formats.SECOND)
public enum Ailment {
  SLOW_DISK(Shedding.ALL, "Its disk is much slower than its peers' disks."),
  FULL_DISK(Shedding.ALL, "Its disk is nearly full."),
  STARVED_CPU(Shedding.ALL, "It waits much longer than its peers for a CPU that others are using."),
  FULL_HEAP(Shedding.SOME, "Its heap is nearly full, and its peers have room."),
  BEHIND(Shedding.SOME, "Its work waits much longer than its peers' does, and one has room."),
  NO_LEASE(Shedding.ALL, "It does not reach the metadata group's leader."),
  NO_WORKERS(Shedding.ALL, "No worker reaches it, though they reach its peers.");

  private final Shedding shedding;
  private final String words;

  Ailment(Shedding shedding, String words) {
    this.shedding = shedding;
    this.words = words;
  }

  Shedding shedding() {
    return shedding;
  }

  /** For an operator. */
  public String words() {
    return words;
  }
}
