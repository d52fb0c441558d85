package dev.forkline.coordinator;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.transport.config.NodeConfig;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster starts with. Its id never changes.
 *
 * @param replicas of each shard; while there are fewer coordinators, each holds one
 */
public record Founding(String clusterId, List<Contact> coordinators, int shards, int replicas) {
  /** Each costs rounds of the log, and a cluster can add more. See journal/default-shards.md. */
  public static final int DEFAULT_SHARDS = 12;

  public static final int DEFAULT_REPLICAS = 3;
  public static final List<Integer> REPLICAS = List.of(1, 3, 5);

  public Founding {
    if (shards < 1 || shards > NodeConfig.MAX_SHARDS) {
      throw new IllegalArgumentException(
          "A cluster has 1 to " + NodeConfig.MAX_SHARDS + " shards.");
    }
    if (!REPLICAS.contains(replicas)) {
      throw new IllegalArgumentException("A shard has 1, 3 or 5 replicas.");
    }
    if (coordinators.isEmpty()
        || coordinators.stream().map(Contact::id).distinct().count() < coordinators.size()) {
      throw new IllegalArgumentException("Name at least one coordinator, and each only once.");
    }
  }

  /** A new cluster with the defaults. */
  public static Founding of(List<Contact> coordinators) {
    return new Founding(
        UUID.randomUUID().toString(), coordinators, DEFAULT_SHARDS, DEFAULT_REPLICAS);
  }

  /** The replicas that a coordinator's config asks for. */
  public static int replicasOf(NodeConfig config) {
    return config.duties() instanceof NodeConfig.Coordinator duties && duties.replicas() != 0
        ? duties.replicas()
        : DEFAULT_REPLICAS;
  }

  /**
   * Why a config that lists so many coordinators cannot found a cluster alone, or null. Only those
   * can tell it that its disk is an old copy, and it takes no workflow before they have replicas.
   */
  public static @Nullable String lackOfCoordinators(int replicas, int listed) {
    return replicas == 1 || listed >= replicas
        ? null
        : "\"coordinators\" must list at least %d addresses, this node's included, since each shard has that many replicas. For a single machine, set \"replicas: 1\"."
            .formatted(replicas);
  }

  public String announcement() {
    return "Founded cluster %s with %d shards.".formatted(clusterId, shards);
  }

  Topology topology() {
    return Topology.found(clusterId, shards, replicas, coordinators);
  }
}
