package dev.forkline.coordinator.status;

import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.LeadRank;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.state.WorkerId;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Puts the nodes' accounts together. */
public final class Survey {
  private Survey() {}

  /**
   * Without a topology, it shows the nodes and groups that the live coordinators know of.
   *
   * @param vouchesFor whether the copy can be believed if it says that this coordinator has left
   */
  public static ClusterStatus of(
      @Nullable Metadata copy,
      Predicate<String> vouchesFor,
      List<Contact> live,
      Map<String, NodeStatus> accounts) {
    Topology topology = copy == null ? null : copy.topology();
    var contacts = new TreeMap<String, Contact>();
    var groups = new TreeMap<Integer, Map<String, NodeStatus.Replica>>();
    if (topology == null) {
      live.forEach(contact -> contacts.put(contact.id(), contact));
    } else {
      contacts.putAll(topology.coordinators());
      topology.groups().keySet().forEach(group -> groups.put(group, new TreeMap<>()));
    }
    for (NodeStatus node : accounts.values()) {
      for (NodeStatus.Replica replica : replicas(node)) {
        int group = replica.log().group();
        if (topology == null || topology.has(group)) { // This copy may be from before a growth.
          groups.computeIfAbsent(group, _ -> new TreeMap<>()).put(node.id(), replica);
        }
      }
    }
    var described = new TreeMap<Integer, ClusterStatus.Group>();
    groups.forEach(
        (group, replicas) ->
            described.put(group, group(topology, group, replicas, accounts.keySet())));
    List<String> removed =
        topology == null
            ? List.of()
            : topology.removed().stream().filter(vouchesFor.or(contacts::containsKey)).toList();
    ClusterStatus.Group metadata = described.remove(Topology.METADATA);
    if (topology != null) {
      described.tailMap(topology.shards()).clear(); // They are not in use yet.
    }
    List<ClusterStatus.Group> shards = List.copyOf(described.values());
    List<NodeStatus.Worker> workers = workers(accounts.values());
    return new ClusterStatus(
        topology == null ? null : topology.clusterId(),
        copy != null && Balance.isReached(copy.topology(), shards, accounts),
        contacts.values().stream()
            .map(
                c ->
                    new ClusterStatus.Node(
                        c,
                        removed.contains(c.id()),
                        topology == null ? LeadRank.PREFERRED : topology.leadRank(c.id()),
                        accounts.get(c.id())))
            .toList(),
        removed,
        metadata,
        shards,
        workers,
        topology == null
            ? Survival.UNKNOWN
            : Survival.of(topology, voters(topology, groups), workers));
  }

  /** While a group moves, only its leader knows who its members are. */
  private static List<Survival.Voters> voters(
      Topology topology, Map<Integer, Map<String, NodeStatus.Replica>> groups) {
    var all = new ArrayList<Survival.Voters>();
    groups.forEach(
        (group, replicas) -> {
          if (topology.isInUse(group)) {
            List<Member> members =
                leaderAmong(replicas)
                    .map(it -> it.getValue().log().members())
                    .orElse(topology.members(group));
            all.add(
                new Survival.Voters(
                    members.stream().map(Member::id).toList(),
                    replicas.keySet().stream().filter(id -> votes(replicas.get(id))).toList()));
          }
        });
    return all;
  }

  private static boolean votes(NodeStatus.@Nullable Replica replica) {
    return replica != null
        && !isRecovering(replica)
        && replica.log().role() != GroupStatus.Role.STOPPED;
  }

  private static Optional<Map.Entry<String, NodeStatus.Replica>> leaderAmong(
      Map<String, NodeStatus.Replica> replicas) {
    return replicas.entrySet().stream()
        .filter(replica -> replica.getValue().log().role() == GroupStatus.Role.LEADER)
        .max(Comparator.comparingLong(replica -> replica.getValue().log().term()));
  }

  private static List<NodeStatus.Replica> replicas(NodeStatus node) {
    var replicas = new ArrayList<>(node.replicas());
    if (node.metadata() != null) {
      replicas.add(new NodeStatus.Replica(node.metadata(), 0, null, null));
    }
    return replicas;
  }

  private static ClusterStatus.Group group(
      @Nullable Topology topology,
      int group,
      Map<String, NodeStatus.Replica> replicas,
      Set<String> answering) {
    List<String> members =
        topology != null
            ? topology.group(group).members()
            : replicas.values().stream()
                .flatMap(replica -> replica.log().members().stream().map(Member::id))
                .distinct()
                .toList();
    boolean moving = topology != null && topology.group(group).moving();
    var leader = leaderAmong(replicas);
    return new ClusterStatus.Group(
        group,
        leader.map(Map.Entry::getKey).orElse(null),
        replicas.values().stream().mapToLong(replica -> replica.log().term()).max().orElse(0),
        members.stream().sorted().toList(),
        moving,
        leader.stream()
            .flatMap(l -> l.getValue().log().lag().entrySet().stream())
            .filter(follower -> answering.contains(follower.getKey()))
            .map(Map.Entry::getValue)
            .reduce(0L, Math::max),
        leader.map(l -> l.getValue().work()).map(NodeStatus.Work::workflows).orElse(0),
        replicas.isEmpty()
                && answering.containsAll(members)
                && topology != null
                && topology.isInUse(group)
            ? "a restore from a backup, since every replica is empty"
            : trouble(members, replicas, leader.isPresent()));
  }

  private static @Nullable String trouble(
      List<String> members, Map<String, NodeStatus.Replica> replicas, boolean led) {
    // A replica that has not started names no members, and may be the only one.
    var asked = new ArrayList<>(members.isEmpty() ? replicas.keySet() : members);
    // The others only wait for the leader that a recovering replica cannot vote for.
    asked.sort(
        Comparator.comparing((String id) -> !awaitsConsent(replicas.get(id)))
            .thenComparing(id -> !isRecovering(replicas.get(id))));
    for (String member : asked) {
      NodeStatus.Replica replica = replicas.get(member);
      if (replica != null && replica.failure() != null) {
        return member + ": " + replica.failure();
      }
      if (replica != null && !replica.log().ready()) {
        return member + ": " + replica.log().waitWithAdvice();
      }
    }
    List<String> absent = members.stream().filter(id -> !replicas.containsKey(id)).toList();
    if (!absent.isEmpty()) {
      return "no replica answers on " + String.join(", ", absent);
    }
    return led ? null : "an election";
  }

  private static boolean awaitsConsent(NodeStatus.@Nullable Replica replica) {
    return replica != null && GroupStatus.CONSENT.equals(replica.log().waitingFor());
  }

  private static boolean isRecovering(NodeStatus.@Nullable Replica replica) {
    return replica != null && replica.log().role() == GroupStatus.Role.RECOVERING;
  }

  private static List<NodeStatus.Worker> workers(Collection<NodeStatus> nodes) {
    var workers = new LinkedHashMap<WorkerId, NodeStatus.Worker>();
    nodes.forEach(node -> node.workers().forEach(worker -> workers.put(worker.id(), worker)));
    return List.copyOf(workers.values());
  }
}
