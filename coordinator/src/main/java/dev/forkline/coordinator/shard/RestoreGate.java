package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.metadata.Eras;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.Restore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says when a shard's leader may begin. One that may lack entries must first have the cluster
 * treated as restored, and no leader may begin under one restore and go on under the next.
 */
final class RestoreGate {
  private final MetadataCopy metadata;
  private @Nullable String restoreId;

  /** This node's copy may be ahead of another's, which would take an old alert for a new one. */
  private Eras knownToAll = Eras.FIRST;

  private boolean proposing;

  RestoreGate(MetadataCopy metadata) {
    this.metadata = metadata;
  }

  /** Whether a copy that is about to be taken has another restore than the leaders began under. */
  synchronized boolean changesWith(Metadata next) {
    String before = restoreId;
    restoreId = restoreIdOf(next);
    return !Objects.equals(before, restoreId);
  }

  /** Asks the metadata group for what is missing. The caller must look again later. */
  synchronized boolean opensFor(int shard, long term) {
    Metadata copy = metadata.get();
    if (copy == null) {
      return false;
    }
    Eras needed = Eras.neededBy(shard, term);
    if (knownToAll.cover(needed) && copy.eras().cover(needed)) {
      return Objects.equals(restoreId, restoreIdOf(copy));
    }
    if (!proposing && copy.format() >= Formats.SIXTH) {
      proposing = true;
      var _ =
          metadata
              .propose(new Proposal.TreatAsRestored(needed))
              .whenComplete((verdict, _) -> answered(needed, verdict));
    }
    return false;
  }

  /** In words for an operator; null unless a leader of this term waits for its restore. */
  @Nullable String obstacle(int shard, long term) {
    Metadata copy = metadata.get();
    if (copy == null || copy.eras().cover(Eras.neededBy(shard, term))) {
      return null;
    }
    return "the cluster to be treated as restored, which takes "
        + (copy.format() >= Formats.SIXTH ? "the metadata group" : "the end of the upgrade");
  }

  private synchronized void answered(Eras needed, @Nullable Verdict verdict) {
    proposing = false;
    if (verdict instanceof Verdict.Accepted) {
      knownToAll = knownToAll.and(needed);
    }
  }

  private static @Nullable String restoreIdOf(Metadata copy) {
    Restore restore = copy.catalog().restore();
    return restore == null ? null : restore.id();
  }
}
