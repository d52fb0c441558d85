package dev.forkline.coordinator;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Level;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.Restore;
import dev.forkline.store.expiry.Retention;
import java.time.Duration;
import java.util.List;

/** A restored cluster starts with every shard on its founder, whose budget is for only a share. */
final class RestoreSpread {
  private static final long MIN_FREE_BYTES = 1L << 30;

  /** Its operator may release it before all have started. */
  private static final long LATECOMERS_MILLIS = Duration.ofHours(1).toMillis();

  /** By then the backup's history has expired by default, and a move is no part of its spread. */
  private static final long SPREAD_MILLIS = Retention.DEFAULT.history().toMillis();

  private RestoreSpread() {}

  /**
   * Whether history that is over a node's budget may fit once the replicas have spread.
   *
   * @param named how many coordinators the node's config names
   */
  static boolean excusesBudget(
      Metadata copy, List<String> live, int named, long now, long freeBytes) {
    Restore restore = copy.catalog().restore();
    if (restore == null) {
      return false;
    }
    Topology topology = copy.topology();
    int needed = topology.copiesNeeded(named);
    if (topology.groups().values().stream().anyMatch(group -> group.copies() < needed)) {
      return true; // It takes no work, so nothing grows.
    }
    boolean unsettled =
        topology.coordinators().size() + topology.removed().size() < named
            || topology.groups().values().stream().anyMatch(Assignment::moving)
            || !Placement.next(topology, live).equals(topology);
    return unsettled && now - SPREAD_MILLIS < restore.doneBy() && freeBytes > MIN_FREE_BYTES;
  }

  /** Whether coordinators that no config names may have yet to join a restored cluster. */
  static boolean awaitsLatecomers(CatalogState catalog, long now, long freeBytes) {
    Restore restore = catalog.restore();
    if (restore == null || freeBytes <= MIN_FREE_BYTES) {
      return false;
    }
    return now - LATECOMERS_MILLIS < restore.doneBy()
        || catalog.holds().stream()
            .anyMatch(
                hold ->
                    hold.level().equals(Level.CLUSTER)
                        && (hold.at() <= restore.doneBy()
                            || restore.followedTimeAhead(hold.at(), now)));
  }
}
