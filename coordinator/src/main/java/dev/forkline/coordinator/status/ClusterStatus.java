package dev.forkline.coordinator.status;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.LeadRank;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster, as one coordinator can see it now. It is given even when no group has a leader.
 *
 * @param clusterId null until this node has learned it
 * @param balanced whether every shard has a leader, and no leader or replica is due to move
 * @param removed the coordinators that are leaving, or are known to have left
 */
public record ClusterStatus(
    @Nullable String clusterId,
    boolean balanced,
    List<Node> coordinators,
    List<String> removed,
    @Nullable Group metadata,
    List<Group> shards,
    List<NodeStatus.Worker> workers,
    Survival survival) {

  /**
   * A coordinator.
   *
   * @param leaving whether it is being removed, and still holds replicas
   * @param status null if it does not answer
   */
  public record Node(
      Contact contact, boolean leaving, LeadRank leadRank, @Nullable NodeStatus status) {}

  /**
   * A shard, or the metadata group.
   *
   * @param moving whether a replica is on its way to another coordinator
   * @param lag the most entries that a replica lacks
   * @param waitingFor what keeps it from full health, in words for an operator; null if nothing
   */
  public record Group(
      int group,
      @Nullable String leader,
      long term,
      List<String> replicas,
      boolean moving,
      long lag,
      int liveWorkflows,
      @Nullable String waitingFor) {}
}
