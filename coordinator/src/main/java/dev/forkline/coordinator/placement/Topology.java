package dev.forkline.coordinator.placement;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.growth.Growth;
import dev.forkline.replication.GroupName;
import dev.forkline.replication.Log;
import dev.forkline.replication.Member;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's coordinators, and where each group belongs.
 *
 * @param replicas how many a group was founded to have. The cluster takes work with so many, even
 *     while its {@link #policy} asks for more.
 * @param removed coordinators that an operator has removed. One stays in {@code coordinators} until
 *     its replicas have moved, and here for good, so that it does not join again by itself.
 * @param groups each shard under its number, then any that a growth has added and not yet put to
 *     use, and {@link #METADATA}
 * @param growth the latest, whether or not it has ended
 * @param founder set if the cluster has spread from one coordinator
 * @param chosenPolicy null until an operator has set one
 */
public record Topology(
    String clusterId,
    int shards,
    int replicas,
    Map<String, Contact> coordinators,
    List<String> removed,
    Map<Integer, Assignment> groups,
    @Since(Formats.FOURTH) @Nullable Growth growth,
    @Since(Formats.FIFTH) @Nullable Founder founder,
    @Since(Formats.SIXTH) @Nullable PlacementPolicy chosenPolicy) {

  /** {@code named} is how many coordinators its config names. */
  @Since(Formats.FIFTH)
  public record Founder(String id, int named) {}

  /** The number of the metadata group. */
  public static final int METADATA = 1_000_000;

  public static final int MAX_COORDINATORS = 256;

  /** Without the metadata group no shard takes work, so it should survive more than any one. */
  private static final int METADATA_REPLICAS = 5;

  public Topology {
    coordinators = Collections.unmodifiableMap(new TreeMap<>(coordinators));
    groups = Collections.unmodifiableMap(new TreeMap<>(groups));
  }

  /** A new cluster, already balanced. The same arguments give the same one on every node. */
  public static Topology found(String clusterId, int shards, int replicas, List<Contact> founders) {
    var coordinators = founders.stream().collect(Collectors.toMap(Contact::id, contact -> contact));
    return Placement.initial(
        new Topology(
            clusterId, shards, replicas, coordinators, List.of(), Map.of(), null, null, null));
  }

  /** A group's name, to start a sentence with. */
  public static String nameOf(int group) {
    return group == METADATA ? "The metadata group" : "Shard " + group;
  }

  public List<Member> members(int group) {
    return group(group).members().stream().map(id -> coordinator(id).member()).toList();
  }

  public Assignment group(int group) {
    return requireNonNull(groups.get(group));
  }

  /** A node can be sent a replica of a new shard before its copy has the group. */
  public boolean has(int group) {
    return groups.containsKey(group);
  }

  /** What the group's replicas call it. */
  public GroupName groupName(int group) {
    return new GroupName(group, has(group) ? requireNonNullElse(group(group).generation(), 0) : 0);
  }

  /** Whether a replica's group has been placed anew since it was made. */
  public boolean hasSuperseded(Log replica) {
    return replica.generation() < groupName(replica.group()).generation();
  }

  /** It rises whenever a group is placed anew. */
  public int generations() {
    return groups.keySet().stream().mapToInt(group -> groupName(group).generation()).sum();
  }

  /** False for a new shard until the cluster has grown to it. */
  public boolean isInUse(int group) {
    return group < shards || group == METADATA;
  }

  /** Whether a group is known to have begun, so that its members may change. */
  public boolean isFounded(int group) {
    return isInUse(group) || (growth != null && group < growth.founded());
  }

  /**
   * Whether this topology is sure to name the generation of a group that an attempt copies to. A
   * group is placed anew only before it is founded, or between two orders to grow.
   */
  public boolean knowsTheChildOf(long attempt, int child) {
    return growth != null && growth.attempt() >= attempt && isFounded(child);
  }

  /** How many groups there are for shards, in use or not. */
  public int shardGroups() {
    return groups.size() - 1;
  }

  /** Whether a growth is under way, or has left groups that are still to be founded. */
  public boolean hasGrowthToTend() {
    return growth != null && (growth.isUnderWay() || growth.founded() < shardGroups());
  }

  /** Why it cannot begin to grow to so many shards, in words for an operator; null if it can. */
  public @Nullable String objectionToGrowing(int to, Collection<String> live) {
    if (growth != null && growth.isUnderWay()) {
      return "The cluster is growing to %d shards. Let that end, or cancel it."
          .formatted(growth.to());
    }
    if (to < shards || to % shards != 0) {
      return "Shards can only be multiplied. The cluster has %d, so ask for %d, %d or another multiple."
          .formatted(shards, 2 * shards, 3 * shards);
    }
    int wanted = Math.min(policy().replicas(), staying().size());
    return staying().stream().filter(live::contains).count() < wanted
            || group(METADATA).copies() < wanted
        ? "Each new shard needs %d coordinators that run and have joined.".formatted(wanted)
        : null;
  }

  /** The count changes with a growth that is done, and in no other way. */
  public Topology with(Growth next) {
    return new Topology(
        clusterId,
        next.shards(),
        replicas,
        coordinators,
        removed,
        groups,
        next,
        founder,
        chosenPolicy);
  }

  /** Takes on the growth of a topology that followed this one, with the groups that it added. */
  public Topology withGrowthOf(Topology later) {
    if (later.growth == null || later.growth.equals(growth) || later.shards % shards != 0) {
      return this;
    }
    Topology next = with(later.growth);
    for (int group : later.groups.keySet()) {
      if (!isInUse(group)) {
        next = next.assign(group, later.group(group));
      }
    }
    for (Contact contact : later.coordinators.values()) {
      if (!coordinators.containsKey(contact.id())
          && next.groups.values().stream().anyMatch(group -> group.isHeldBy(contact.id()))) {
        next = next.with(contact);
      }
    }
    return next;
  }

  public Contact coordinator(String id) {
    return requireNonNull(coordinators.get(id));
  }

  /** The coordinators that are not being removed, in order. */
  public List<String> staying() {
    return coordinators.keySet().stream().filter(id -> !removed.contains(id)).toList();
  }

  /** The operator's, or else that of the founding. */
  public PlacementPolicy policy() {
    return chosenPolicy == null ? new PlacementPolicy(List.of(), replicas) : chosenPolicy;
  }

  /** Why a shard cannot have so many replicas, in words for an operator; null if it can. */
  public @Nullable String objectionToReplicas(int to) {
    int now = policy().replicas();
    if (to == now) {
      return null;
    } else if (now != 3 || to != 5) {
      return "Each shard has %d replicas. That number can only rise from 3 to 5.".formatted(now);
    }
    return staying().size() >= to
        ? null
        : "Five replicas need five coordinators, and the cluster has %d. Start more first."
            .formatted(staying().size());
  }

  public Topology with(PlacementPolicy next) {
    return next.equals(policy())
        ? this
        : Leadership.byRank(
            new Topology(
                clusterId, shards, replicas, coordinators, removed, groups, growth, founder, next));
  }

  /** One that has left the cluster comes last. */
  public LeadRank leadRank(String id) {
    Contact contact = coordinators.get(id);
    return contact == null ? LeadRank.WITNESS : policy().rankOf(contact);
  }

  /** Those of these coordinators that none of the others outranks. */
  public List<String> bestLeaders(List<String> ids) {
    LeadRank best = Collections.min(ids.stream().map(this::leadRank).toList());
    return ids.stream().filter(id -> leadRank(id) == best).toList();
  }

  /** Whether these are most of the metadata group, which can then grant them leases. */
  public boolean hasMetadataQuorum(Predicate<String> coordinators) {
    List<String> members = group(METADATA).members();
    return 2 * members.stream().filter(coordinators).count() > members.size();
  }

  List<Contact> contacts(List<String> ids) {
    return ids.stream().map(this::coordinator).toList();
  }

  /** How many replicas a group is meant to have. */
  int sizeOf(int group) {
    int wanted = policy().replicas();
    return group == METADATA && wanted > 1 && fiveAreAsSafeAs(wanted) ? METADATA_REPLICAS : wanted;
  }

  private boolean fiveAreAsSafeAs(int size) {
    List<Contact> all = contacts(staying());
    var five = SpreadLimit.of(METADATA_REPLICAS, all);
    var fewer = SpreadLimit.of(size, all);
    return all.size() >= METADATA_REPLICAS
        && (2 * five.inOneRegion() < METADATA_REPLICAS || 2 * fewer.inOneRegion() >= size)
        && (2 * five.inOneZone() < METADATA_REPLICAS || 2 * fewer.inOneZone() >= size);
  }

  /** Whether the metadata group may have only one replica so far, and is meant to have more. */
  public boolean isToSpread() {
    Assignment metadata = group(METADATA);
    return replicas > 1 && metadata.members().size() - (metadata.moving() ? 1 : 0) == 1;
  }

  /**
   * How many replicas a group needs before it is trusted with anything.
   *
   * @param named how many coordinators a node's config names. One that is meant to be alone, as on
   *     a laptop, waits for nobody. A joiner's may name only the founder.
   */
  public int copiesNeeded(int named) {
    int byTheCluster =
        Math.max(founder == null ? 1 : founder.named(), Math.min(2, staying().size()));
    return Math.min(replicas, Math.max(named, byTheCluster));
  }

  /** Takes note of the config of the metadata group's leader, if that is the founder. */
  public Topology ledBy(String leader, int named) {
    boolean isFounder = founder == null ? isToSpread() : founder.id().equals(leader);
    return isFounder
        ? new Topology(
            clusterId,
            shards,
            replicas,
            coordinators,
            removed,
            groups,
            growth,
            new Founder(leader, named),
            chosenPolicy)
        : this;
  }

  /** Whether a commit by so many replicas is on as many disks as one by {@link #copiesNeeded}. */
  public boolean commitsSafely(int copies, int named) {
    return copies / 2 >= copiesNeeded(named) / 2;
  }

  /** How many replicas every group in use surely has. */
  public int fewestCopies() {
    return groups.keySet().stream()
        .filter(this::isInUse)
        .mapToInt(group -> group(group).copies())
        .min()
        .orElse(0);
  }

  /** Adds a coordinator, or takes note of its new place or addresses. */
  public Topology with(Contact contact) {
    var next = new TreeMap<>(coordinators);
    next.put(contact.id(), contact);
    return new Topology(
        clusterId, shards, replicas, next, removed, groups, growth, founder, chosenPolicy);
  }

  /** Why a coordinator cannot be removed, in words for an operator; null if it can. */
  public @Nullable String objectionToRemoving(String id) {
    if (removed.contains(id)) {
      return null;
    }
    if (!coordinators.containsKey(id)) {
      return "No coordinator is called \"" + id + "\". The members are " + staying() + ".";
    }
    int largest = groups.values().stream().mapToInt(it -> it.members().size()).max().orElse(1);
    int needed = Math.min(largest, policy().replicas());
    return staying().size() > needed
        ? null
        : "Each shard has %d replicas, and would have too few coordinators. Start another first."
            .formatted(needed);
  }

  public Topology removing(String id) {
    return withRemoved(Stream.concat(removed.stream(), Stream.of(id)).distinct().toList());
  }

  /** Lets a removed coordinator stay, or join again. */
  public Topology readmitting(String id) {
    return withRemoved(removed.stream().filter(other -> !other.equals(id)).toList());
  }

  /** Ends a group's move, unless a later one has replaced it. */
  public Topology arrived(int group, long move) {
    return group(group).moves() == move ? assign(group, group(group).arrived()) : this;
  }

  /** As it will be once the groups in use have ended their moves, as the others may never do. */
  public Topology settled() {
    var next = new TreeMap<>(groups);
    next.replaceAll((number, group) -> isInUse(number) ? group.arrived() : group);
    return new Topology(
        clusterId, shards, replicas, coordinators, removed, next, growth, founder, chosenPolicy);
  }

  /** Drops the removed coordinators that hold nothing any more. */
  Topology withoutDeparted() {
    var next = new TreeMap<>(coordinators);
    removed.stream()
        .filter(id -> groups.values().stream().noneMatch(group -> group.isHeldBy(id)))
        .forEach(next::remove);
    return new Topology(
        clusterId, shards, replicas, next, removed, groups, growth, founder, chosenPolicy);
  }

  Topology assign(int group, Assignment assignment) {
    var next = new TreeMap<>(groups);
    next.put(group, assignment);
    return new Topology(
        clusterId, shards, replicas, coordinators, removed, next, growth, founder, chosenPolicy);
  }

  private Topology withRemoved(List<String> next) {
    return new Topology(
        clusterId, shards, replicas, coordinators, next, groups, growth, founder, chosenPolicy);
  }

  /** The metadata's lineage is a digest of this text, which must stay that of earlier releases. */
  @Override
  public String toString() {
    return "Topology[clusterId=%s, shards=%s, replicas=%s, coordinators=%s, removed=%s, groups=%s%s%s%s]"
        .formatted(
            clusterId,
            shards,
            replicas,
            coordinators,
            removed,
            groups,
            growth == null ? "" : ", " + growth,
            founder == null ? "" : ", " + founder,
            chosenPolicy == null ? "" : ", " + chosenPolicy);
  }
}
