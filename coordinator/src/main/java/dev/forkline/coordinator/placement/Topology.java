package dev.forkline.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.forkline.replication.Member;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's coordinators, and where each group belongs.
 *
 * @param replicas how many a group has once there are enough coordinators
 * @param removed coordinators that an operator has removed. One stays in {@code coordinators} until
 *     its replicas have moved, and here for good, so that it does not join again by itself.
 * @param groups each shard under its number, and {@link #METADATA}
 */
public record Topology(
    String clusterId,
    int shards,
    int replicas,
    Map<String, Contact> coordinators,
    List<String> removed,
    Map<Integer, Assignment> groups) {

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
        new Topology(clusterId, shards, replicas, coordinators, List.of(), Map.of()));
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

  public Contact coordinator(String id) {
    return requireNonNull(coordinators.get(id));
  }

  /** The coordinators that are not being removed, in order. */
  public List<String> staying() {
    return coordinators.keySet().stream().filter(id -> !removed.contains(id)).toList();
  }

  /** How many replicas a group is meant to have. */
  int sizeOf(int group) {
    boolean fiveFit =
        staying().size() >= METADATA_REPLICAS
            && (survivesAZone(METADATA_REPLICAS) || !survivesAZone(replicas));
    return group == METADATA && replicas > 1 && fiveFit ? METADATA_REPLICAS : replicas;
  }

  /** How many of a group may share a zone: a minority, unless there are too few zones for that. */
  int mostInOneZone(int size) {
    Collection<Long> zones =
        staying().stream()
            .collect(Collectors.groupingBy(id -> coordinator(id).zone(), Collectors.counting()))
            .values();
    return IntStream.range(Math.max(1, size / 2), size)
        .filter(most -> zones.stream().mapToLong(nodes -> Math.min(nodes, most)).sum() >= size)
        .findFirst()
        .orElse(size);
  }

  private boolean survivesAZone(int size) {
    return 2 * mostInOneZone(size) < size;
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
   *     a laptop, waits for nobody.
   */
  public int copiesNeeded(int named) {
    return Math.min(replicas, named);
  }

  /** Adds a coordinator, or takes note of its new zone or addresses. */
  public Topology with(Contact contact) {
    var next = new TreeMap<>(coordinators);
    next.put(contact.id(), contact);
    return new Topology(clusterId, shards, replicas, next, removed, groups);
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
    int needed = Math.min(largest, replicas);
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

  /** As it will be once every open move has ended. */
  public Topology settled() {
    var next = new TreeMap<>(groups);
    next.replaceAll((_, group) -> group.arrived());
    return new Topology(clusterId, shards, replicas, coordinators, removed, next);
  }

  /** Drops the removed coordinators that hold nothing any more. */
  Topology withoutDeparted() {
    var next = new TreeMap<>(coordinators);
    removed.stream()
        .filter(id -> groups.values().stream().noneMatch(group -> group.isHeldBy(id)))
        .forEach(next::remove);
    return new Topology(clusterId, shards, replicas, next, removed, groups);
  }

  Topology assign(int group, Assignment assignment) {
    var next = new TreeMap<>(groups);
    next.put(group, assignment);
    return new Topology(clusterId, shards, replicas, coordinators, removed, next);
  }

  private Topology withRemoved(List<String> next) {
    return new Topology(clusterId, shards, replicas, coordinators, next, groups);
  }
}
