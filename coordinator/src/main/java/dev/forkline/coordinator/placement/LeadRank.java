package dev.forkline.coordinator.placement;

/** A coordinator leads a group only while no member of an earlier rank can. */
public enum LeadRank {
  PREFERRED,
  /** It is outside the regions of {@link PlacementPolicy#leadIn}. */
  FALLBACK,
  WITNESS;

  public boolean isBefore(LeadRank other) {
    return compareTo(other) < 0;
  }
}
