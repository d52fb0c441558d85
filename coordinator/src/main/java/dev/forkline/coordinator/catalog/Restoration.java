package dev.forkline.coordinator.catalog;

import static dev.forkline.core.Invariants.invariant;

import dev.forkline.core.state.Restore;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What becomes of a catalog when the cluster cannot know all that it has done. */
public final class Restoration {
  /** Every change of a workflow logs the id, so it is short. */
  private static final int ID_CHARS = 12;

  private static final String AFTER_A_LOSS =
      "A group has gone on without replicas that may have held more, so the cluster is treated as restored. Any write that may have been made waits, in doubt, once this is released.";

  private Restoration() {}

  /** {@code cluster} is the new cluster's id. */
  public static CatalogState ofABackup(CatalogState catalog, String cluster, long takenAt) {
    String reason =
        "Restored from a backup of %s. Release it only if the old cluster had stopped before this one started. Any write that the old cluster may have made then waits, in doubt."
            .formatted(Instant.ofEpochMilli(takenAt));
    return restored(
        catalog, reason, cluster, takenAt, Restore.undated(shortened(cluster), takenAt));
  }

  public static CatalogState afterALoss(CatalogState catalog, String id, long at) {
    return restored(catalog, AFTER_A_LOSS, id, at, Restore.afterALoss(shortened(id)));
  }

  static boolean isHolding(CatalogState catalog) {
    return catalog.restore() != null
        && clusterHold(catalog).filter(hold -> hold.by().equals(Hold.BY_RESTORE)).isPresent();
  }

  /** What an operator has yet to do after a restore; null if nothing. */
  public static @Nullable String nextSteps(CatalogState catalog) {
    if (!isHolding(catalog)) {
      return null;
    }
    return (catalog.tokenTable().awaitingKeeping().isEmpty()
            ? ""
            : "Revoke again any token or grant that was revoked lately, and run `forkline token keep`. ")
        + "Hold again what was held lately, and run `forkline release cluster`. `forkline list --status in_doubt` then shows what you must decide.";
  }

  private static CatalogState restored(
      CatalogState catalog, String reason, String id, long heldAt, Restore restore) {
    // A level has one hold, so whoever lifts the restore's must learn that this goes with it.
    String both =
        clusterHold(catalog)
            .map(
                earlier ->
                    earlier.reason().startsWith(reason)
                        ? earlier.reason()
                        : "%s Releasing also lifts the hold that %s had set: %s"
                            .formatted(reason, earlier.by(), earlier.reason()))
            .orElse(reason);
    var hold = new Command(id, Hold.BY_RESTORE, heldAt, new Change.HoldWrites(Level.CLUSTER, both));
    CatalogState after = catalog.apply(hold).state().restoredBy(restore).withTokensSuspended();
    invariant(clusterHold(after).isPresent(), "a restored cluster holds every write", id);
    return after;
  }

  private static String shortened(String id) {
    return Token.hash(id).substring(0, ID_CHARS);
  }

  private static Optional<Hold> clusterHold(CatalogState catalog) {
    return catalog.holds().stream().filter(hold -> hold.level().equals(Level.CLUSTER)).findAny();
  }
}
