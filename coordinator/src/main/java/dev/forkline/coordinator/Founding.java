package dev.forkline.coordinator;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.transport.config.NodeConfig;
import java.util.List;
import java.util.UUID;

/**
 * What a cluster starts with. Its id never changes.
 *
 * @param replicas of each shard; while there are fewer coordinators, each holds one
 */
public record Founding(String clusterId, List<Contact> coordinators, int shards, int replicas) {
  public static final int DEFAULT_SHARDS = 24;
  public static final int DEFAULT_REPLICAS = 3;

  public Founding {
    if (shards < 1 || shards > NodeConfig.MAX_SHARDS) {
      throw new IllegalArgumentException(
          "A cluster has 1 to " + NodeConfig.MAX_SHARDS + " shards.");
    }
    if (replicas != 1 && replicas != 3 && replicas != 5) {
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

  Topology topology() {
    return Topology.found(clusterId, shards, replicas, coordinators);
  }
}
