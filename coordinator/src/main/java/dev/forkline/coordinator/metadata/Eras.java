package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.replication.Era;

/**
 * The latest {@link Era}s for which the cluster has been treated as restored. A leader of a later
 * one must not serve.
 *
 * <p>One number does for all shards. A shard's era is chosen after its loss, above the number as it
 * then is, so whichever restore raises the number that far follows the loss too.
 */
@Since(Formats.SIXTH)
public record Eras(long metadata, long shards) {
  public static final Eras FIRST = new Eras(0, 0);

  /** Those that a leader of this group and term needs. */
  public static Eras neededBy(int group, long term) {
    return group == Topology.METADATA ? new Eras(Era.of(term), 0) : new Eras(0, Era.of(term));
  }

  public boolean cover(Eras needed) {
    return metadata >= needed.metadata && shards >= needed.shards;
  }

  public Eras and(Eras other) {
    return new Eras(Math.max(metadata, other.metadata), Math.max(shards, other.shards));
  }
}
