package dev.forkline.coordinator.placement;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;

/**
 * What an operator has asked of the placement.
 *
 * @param leadIn the regions whose coordinators lead while they can; empty for all
 * @param replicas how many each shard is to have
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
