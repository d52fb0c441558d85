package dev.forkline.coordinator.placement;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;

/**
 * What an operator has asked of the placement.
 *
 * @param leadIn the regions whose coordinators lead while they can. It is empty, for all, by
 *     default, since naming one leaves the others' cores idle. Name the region that has the tools,
 *     and no call crosses to another. See journal/regions.md.
 * @param replicas how many each shard is to have. It is three unless five are asked for, which
 *     store and send more. Five survive two losses, so choose them to span regions.
 */
@Since(Formats.SIXTH)
public record PlacementPolicy(List<String> leadIn, int replicas) {
  public PlacementPolicy {
    leadIn = leadIn.stream().distinct().sorted().toList();
  }

  public LeadRank rankOf(Contact coordinator) {
    if (coordinator.isWitness()) {
      return LeadRank.WITNESS;
    }
    return leadIn.isEmpty() || leadIn.contains(coordinator.region())
        ? LeadRank.PREFERRED
        : LeadRank.FALLBACK;
  }
}
