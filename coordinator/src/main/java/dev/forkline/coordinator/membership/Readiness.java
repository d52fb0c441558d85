package dev.forkline.coordinator.membership;

import static java.util.Comparator.comparing;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.placement.Assignment;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.GroupStatus.Role;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Whether another node may now be stopped, because this one carries its full share again. */
public final class Readiness {
  private Readiness() {}

  /** What the node waits for, in words for an operator; null if it is ready. */
  public static @Nullable String check(
      String self, List<GroupStatus> replicas, MetadataCopy metadata, ClusterClock clock) {
    return check(self, replicas, metadata.topology(), metadata.isCurrent(), clock);
  }

  /**
   * A replica that is moving away is sent no entries, and so may not recover before its move has
   * ended, which can take any time. That does not keep its node from leading other shards.
   */
  public static boolean allowsLeading(
      String self,
      List<GroupStatus> replicas,
      @Nullable Topology topology,
      boolean current,
      ClusterClock clock) {
    return topology != null && check(self, replicas, topology.settled(), current, clock) == null;
  }

  private static @Nullable String check(
      String self,
      List<GroupStatus> replicas,
      @Nullable Topology topology,
      boolean current,
      ClusterClock clock) {
    if (topology != null && !topology.coordinators().containsKey(self)) {
      if (topology.removed().contains(self)) {
        return "This coordinator has been removed, and can be stopped.";
      }
      return topology.isToSpread()
          ? "%s is alone, and its first peer must be under \"coordinators\" in its config. If this one is not, add it and restart %1$s."
              .formatted(topology.group(Topology.METADATA).members().getFirst())
          : "This coordinator is joining the cluster.";
    }
    String behind = replicaBehind(self, replicas, topology);
    if (behind != null) {
      return behind;
    }
    if (topology == null || !current) {
      return "The metadata group has no leader that this coordinator can reach.";
    }
    String missing = replicaMissing(self, replicas, topology);
    if (missing != null) {
      return missing;
    }
    return clock.isAgreed() ? null : clock.whyNotAgreed();
  }

  /**
   * Why a cluster that is still spreading from its founder takes no work yet, or null. Until then,
   * the loss of one disk would lose what it had accepted.
   */
  public static @Nullable String lackOfCopies(Topology topology, int named) {
    int wanted = topology.copiesNeeded(named);
    long thin = topology.groups().values().stream().filter(g -> g.copies() < wanted).count();
    return thin == 0
        ? null
        : "The cluster is still forming: %d of %d groups have fewer than %d replicas. It needs that many running coordinators."
            .formatted(thin, topology.groups().size(), wanted);
  }

  static @Nullable String replicaBehind(
      String self, List<GroupStatus> replicas, @Nullable Topology topology) {
    // A shard may only be waiting for the metadata group.
    var metadataFirst = comparing((GroupStatus replica) -> replica.group() != Topology.METADATA);
    for (GroupStatus replica : replicas.stream().sorted(metadataFirst).toList()) {
      if (!replica.ready() && (topology == null || counts(replica, topology, self))) {
        return Topology.nameOf(replica.group()) + ": " + replica.waitWithAdvice();
      }
    }
    return null;
  }

  /** A wiped node has no replicas at all, so those that it has say too little. */
  static @Nullable String replicaMissing(
      String self, List<GroupStatus> replicas, Topology topology) {
    var held = replicas.stream().map(GroupStatus::group).collect(Collectors.toSet());
    for (int group : topology.groups().keySet()) {
      if (isAwaited(group, topology)
          && topology.group(group).isHeldBy(self)
          && !held.contains(group)) {
        return Topology.nameOf(group) + ": waiting to be sent a replica";
      }
    }
    return null;
  }

  /**
   * A shard that is not in use has nothing to lose, and its move never ends if it has lost its
   * majority on the way.
   */
  private static boolean isAwaited(int group, Topology topology) {
    return topology.isInUse(group)
        || (topology.isFounded(group) && !topology.group(group).moving());
  }

  /**
   * Until its move has ended, a group may need a replica that is on its way out. One that has
   * recovered lacks no data, and is not ready only because it has just been let go. Nobody waits
   * for the elections of a shard that is not in use yet.
   */
  private static boolean counts(GroupStatus replica, Topology topology, String self) {
    if (!isAwaited(replica.group(), topology)) {
      return false;
    }
    Assignment group = topology.group(replica.group());
    boolean recovers = replica.role() == Role.RECOVERING || replica.role() == Role.STOPPED;
    return recovers
        ? group.isHeldBy(self)
        : topology.isInUse(replica.group()) && group.members().contains(self);
  }
}
