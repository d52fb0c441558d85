package dev.forkline.coordinator.status;

import dev.forkline.transport.config.NodeConfig;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Says when the number of shards, and not the machines, is what limits the cluster. */
public final class GrowthAdvice {
  /** Events queue from here on, and the growth itself still finds room. */
  private static final int BUSY_PERCENT = 60;

  /** On a machine that is this busy, a leader mostly waits for a core. */
  private static final double FULL_MACHINE = 0.9;

  /** With so many, one more, as from a coordinator that has died, adds only a quarter. */
  private static final int SHARDS_EACH = 4;

  private GrowthAdvice() {}

  /** In words for an operator; null if more shards would not help. */
  public static @Nullable String on(ClusterStatus status) {
    var up =
        status.coordinators().stream()
            .filter(node -> !node.leaving() && node.status() != null)
            .toList();
    // No number of shards would put the others to work.
    var nodes =
        up.stream()
            .filter(node -> up.stream().noneMatch(it -> it.leadRank().isBefore(node.leadRank())))
            .map(ClusterStatus.Node::status)
            .filter(Objects::nonNull)
            .toList();
    long busy =
        nodes.stream()
            .filter(
                node ->
                    node.health() == null || node.health().vitals().machineShare() < FULL_MACHINE)
            .flatMap(node -> node.replicas().stream())
            .map(NodeStatus.Replica::work)
            .filter(
                work ->
                    work != null
                        && work.busyPercent() != null
                        && work.busyPercent() >= BUSY_PERCENT)
            .count();
    int replicas =
        status.shards().stream().mapToInt(shard -> shard.replicas().size()).min().orElse(0);
    return on(status.shards().size(), replicas, nodes.size(), busy);
  }

  /** One busy shard among many has a hot key or a heavy workflow, which no split would share. */
  static @Nullable String on(int shards, int replicas, int coordinators, long busyShards) {
    if (shards == 0 || coordinators == 0 || 2 * shards > NodeConfig.MAX_SHARDS) {
      return null;
    }
    int most = Math.ceilDiv(shards, coordinators);
    String why;
    if (2 * busyShards >= shards) {
      why =
          "%d of the %d shards' leaders are busy over %d%% of the time"
              .formatted(busyShards, shards, BUSY_PERCENT);
    } else if (coordinators <= replicas) {
      return null; // They are there as copies, and perhaps not for their cores.
    } else if (coordinators > shards) {
      why =
          "%d of the %d coordinators can lead none".formatted(coordinators - shards, coordinators);
    } else if (most * coordinators * SHARDS_EACH > shards * (SHARDS_EACH + 1)) {
      why =
          "some of the %d coordinators lead %d, and others only %d"
              .formatted(coordinators, most, most - 1);
    } else {
      return null;
    }
    int times =
        Math.clamp(
            Math.ceilDiv(SHARDS_EACH * coordinators, shards), 2, NodeConfig.MAX_SHARDS / shards);
    return "More shards are due: %s. Run `forkline grow --shards %d`."
        .formatted(why, times * shards);
  }
}
