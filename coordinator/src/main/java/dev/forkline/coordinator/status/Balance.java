package dev.forkline.coordinator.status;

import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Placement;
import dev.forkline.coordinator.placement.Topology;
import java.util.List;
import java.util.Map;

/** Whether the cluster has spread its replicas and leaders as far as it now can. */
final class Balance {
  private Balance() {}

  static boolean isReached(
      Topology topology, List<ClusterStatus.Group> shards, Map<String, NodeStatus> accounts) {

    return Placement.next(topology, accounts.keySet(), List.of()).equals(topology)
        && topology.groups().values().stream().noneMatch(Assignment::moving)
        && shards.stream().allMatch(s -> isSettled(s, topology.group(s.group()), accounts));
  }

  private static boolean isSettled(
      ClusterStatus.Group shard, Assignment wanted, Map<String, NodeStatus> accounts) {
    return shard.leader() != null
        && (shard.leader().equals(wanted.leader()) || !canLead(wanted.leader(), accounts));
  }

  private static boolean canLead(String id, Map<String, NodeStatus> accounts) {
    NodeStatus node = accounts.get(id);
    return node != null
        && (node.health() == null || node.health().ailment() == null)
        && (!node.workers().isEmpty()
            || accounts.values().stream().allMatch(other -> other.workers().isEmpty()));
  }
}
