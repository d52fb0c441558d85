package dev.forkline.coordinator.health;

import dev.forkline.coordinator.process.Headroom;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * One reading of a coordinator.
 *
 * @param syncMillis how long its disk takes to sync a small write
 * @param cpuWaitMillis how long a small piece of work waits for a core
 * @param delayMillis how long its real work waits
 * @param light whether it leads so little that giving some away would not shorten that delay
 * @param busyShare of its cores, which the process itself has used in the last second or so
 * @param machineShare of the cores, which all processes together have used
 * @param strained whether it guesses less for lack of something
 * @param refusing whether it refuses new workflows
 * @param leased whether its copy of the metadata is current
 */
@Since(Formats.SECOND)
public record Vitals(
    long syncMillis,
    long cpuWaitMillis,
    long delayMillis,
    boolean light,
    double busyShare,
    double machineShare,
    boolean diskFull,
    boolean heapFull,
    boolean strained,
    boolean refusing,
    boolean leased) {

  static final double CROWDED_SHARE = 0.9;

  /** Leaves enough for one more shard, where the kernel and other programs take their part. */
  private static final double ROOMY_SHARE = 0.8;

  Vitals withWaits(long syncMillis, long cpuWaitMillis) {
    return new Vitals(
        syncMillis,
        cpuWaitMillis,
        delayMillis,
        light,
        busyShare,
        machineShare,
        diskFull,
        heapFull,
        strained,
        refusing,
        leased);
  }

  boolean isCrowded() {
    return machineShare >= CROWDED_SHARE;
  }

  boolean hasRoom() {
    return busyShare < Headroom.MAX_BUSY_SHARE && machineShare < ROOMY_SHARE && !strained;
  }
}
