package dev.forkline.coordinator.placement;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.state.Sharding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves replicas, one of a group at a time, until no move helps. In order of weight: a group has
 * all its replicas, none on a removed or dead coordinator, with the least {@link Crowding}, and
 * coordinators hold equally many. Each move improves one of these without harming an earlier one,
 * so it ends.
 */
public final class Placement {
  /** A newcomer is sent whole shards while it serves, so it takes only a few at a time. */
  static final int MAX_MOVES = 4;

  /** Fewer, since the cluster is already short of a node, and nobody has chosen the moment. */
  static final int MAX_REPAIRS = 2;

  private final Topology topology;
  private final PlacementPolicy policy;
  private final List<String> available;
  private final Collection<String> dead;
  private final Map<String, Integer> load = new HashMap<>();

  private Placement(Topology topology, Collection<String> healthy) {
    this(topology, healthy, List.of());
  }

  private Placement(Topology topology, Collection<String> healthy, Collection<String> dead) {
    this.dead = dead;
    this.topology = topology;
    policy = topology.policy();
    available = topology.staying().stream().filter(healthy::contains).toList();
    topology.groups().entrySet().stream()
        .filter(group -> group.getKey() != Topology.METADATA)
        .flatMap(group -> group.getValue().members().stream())
        .forEach(id -> load.merge(id, 1, Integer::sum));
  }

  /** Starts the moves that are due. An equal topology comes back if there are none. */
  public static Topology next(Topology topology, Collection<String> healthy) {
    return next(topology, healthy, List.of());
  }

  /** The same, where some coordinators have been away so long that they are to be replaced. */
  public static Topology next(
      Topology topology, Collection<String> healthy, Collection<String> dead) {

    Topology next = topology;
    // Every shard needs the metadata group, so that one does not wait for its turn.
    var metadataFirst = Comparator.comparing((Integer group) -> group != Topology.METADATA);
    for (int group : topology.groups().keySet().stream().sorted(metadataFirst).toList()) {
      if (group != Topology.METADATA && topology.isToSpread()) {
        continue; // So a shard on another node proves to a founder that it is alone no more.
      }
      if (!topology.isFounded(group)) {
        continue;
      }
      Assignment now = next.group(group);
      var placement = new Placement(next, healthy, dead);
      if (group != Topology.METADATA
          && now.members().size() == 1
          && placement.metadataLacksCopies()) {
        continue; // Two replicas need each other, so the metadata group does not stay at two.
      }
      long ahead = next.isInUse(group) ? movesInUse(next) : moves(next);
      // A move to a coordinator that then died, or was removed, may never end.
      boolean free = now.moving() ? hasRemovedMember(next, now) : ahead < MAX_MOVES;
      List<String> better = free ? placement.improve(group) : null;
      if (better == null && (now.moving() || ahead < MAX_REPAIRS)) {
        better = placement.repair(group);
      }
      if (better != null) {
        next = next.assign(group, now.movingTo(better));
      }
    }
    next = Leadership.byRank(next);
    return (movesInUse(next) == 0 ? Leadership.balance(next) : next).withoutDeparted();
  }

  static Topology initial(Topology empty) {
    List<String> all = empty.staying();
    Topology topology = empty;
    for (int i = 0; i <= empty.shards(); i++) {
      int group = i < empty.shards() ? i : Topology.METADATA;
      List<String> members = new Placement(topology, all).firstMembers(group);
      topology = topology.assign(group, Assignment.first(members, members.getFirst(), null));
    }
    for (Topology before = empty; !topology.equals(before); ) {
      before = topology;
      topology = next(topology, all);
      for (int group : before.groups().keySet()) {
        topology = topology.assign(group, topology.group(group).arrived());
      }
    }
    return topology;
  }

  /** Adds the groups that are missing for so many shards. Each is led where the fewest are. */
  public static Topology withGroupsFor(Topology topology, int shards, Collection<String> healthy) {
    Topology next = topology;
    var led = new HashMap<String, Integer>();
    for (int group = 0; group < shards; group++) {
      if (!next.has(group)) {
        List<String> members = new Placement(next, healthy).firstMembers(group);
        String leader =
            Collections.min(
                next.bestLeaders(members), Comparator.comparingInt(id -> led.getOrDefault(id, 0)));
        next = next.assign(group, Assignment.first(members, leader, null));
      }
      led.merge(next.group(group).leader(), 1, Integer::sum);
    }
    return next;
  }

  /**
   * Gives new members to each group that lost its majority before it was founded. It holds nothing,
   * and could neither begin nor move.
   */
  public static Topology withLostGroupsAnew(
      Topology topology, Collection<String> healthy, Collection<String> dead) {
    Growth growth = topology.growth();
    if (growth == null || !hasEnoughToFound(topology, healthy)) {
      return topology;
    }
    Topology next = topology;
    for (int group : topology.groups().keySet()) {
      if (!topology.isFounded(group) && mayLackItsMajority(topology, group, healthy, dead)) {
        next = placedAnew(next, group, healthy).with(growth.withReportsVoided());
      }
    }
    return next;
  }

  /**
   * The same for a group that was founded for a growth and never put to use. {@link Growth#founded}
   * is only a count, so the unused groups after it begin again too. This waits until no growth is
   * under way, for the sake of {@link Topology#knowsTheChildOf}.
   */
  public static Topology withLostUnusedGroupsAnew(
      Topology topology, Collection<String> healthy, Collection<String> dead) {
    Growth growth = topology.growth();
    if (growth == null || growth.isUnderWay() || !hasEnoughToFound(topology, healthy)) {
      return topology;
    }
    int first =
        IntStream.range(topology.shards(), growth.founded())
            .filter(group -> mayLackItsMajority(topology, group, healthy, dead))
            .findFirst()
            .orElse(growth.founded());
    Topology next = topology;
    for (int group = first; group < growth.founded(); group++) {
      next = placedAnew(next, group, healthy).with(growth.foundedOnlyBelow(first));
    }
    return next;
  }

  private static boolean hasEnoughToFound(Topology topology, Collection<String> healthy) {
    List<String> staying = topology.staying();
    return staying.stream().filter(healthy::contains).count()
        >= Math.min(topology.policy().replicas(), staying.size());
  }

  /** Until its move has ended, a group may still count its outgoing members. */
  private static boolean mayLackItsMajority(
      Topology topology, int group, Collection<String> healthy, Collection<String> dead) {
    Assignment held = topology.group(group);
    List<String> staying = topology.staying();
    long lost =
        Stream.concat(held.members().stream(), held.outgoing().stream())
            .filter(id -> !healthy.contains(id) && (dead.contains(id) || !staying.contains(id)))
            .count();
    return 2 * lost >= held.copies();
  }

  private static Topology placedAnew(Topology topology, int group, Collection<String> healthy) {
    List<String> members = new Placement(topology, healthy).firstMembers(group);
    int generation = topology.groupName(group).generation() + 1;
    return topology.assign(group, Assignment.first(members, members.getFirst(), generation));
  }

  private List<String> firstMembers(int group) {
    List<String> members = List.of();
    while (members.size() < Math.min(policy.replicas(), available.size())) {
      members = requireNonNull(grow(group, members, SpreadLimit.NONE));
    }
    return members;
  }

  private boolean metadataLacksCopies() {
    return topology.group(Topology.METADATA).copies()
        < Math.min(topology.replicas(), available.size());
  }

  private static long moves(Topology topology) {
    return topology.groups().values().stream().filter(Assignment::moving).count();
  }

  /** A shard that a growth has left unused may never end its move, so no other waits for that. */
  private static long movesInUse(Topology topology) {
    return topology.groups().keySet().stream()
        .filter(group -> topology.isInUse(group) && topology.group(group).moving())
        .count();
  }

  private static boolean hasRemovedMember(Topology topology, Assignment group) {
    return group.members().stream().anyMatch(topology.removed()::contains);
  }

  /** Better members for a group, or null. */
  private @Nullable List<String> improve(int group) {
    List<String> members = topology.group(group).members();
    int wanted = topology.sizeOf(group);
    if (hasRemovedMember(topology, topology.group(group))) {
      // A move that leaves no live majority could not end, and could not be called off either.
      return members.stream()
          .filter(topology.removed()::contains)
          .map(member -> without(members, member))
          .<@Nullable List<String>>map(
              others -> others.size() < wanted ? growSafely(group, others) : others)
          .filter(next -> next != null && hasLiveMajority(next))
          .findFirst()
          .orElse(null);
    }
    if (!available.containsAll(members)) {
      return null; // A group that lacks a member is not put at further risk for balance.
    }
    if (members.size() < topology.replicas()) {
      return grow(group, members, SpreadLimit.NONE); // Any copy is better than none.
    }
    if (members.size() < wanted) {
      // Four replicas survive no more than three, so it starts only if it can end.
      return available.size() < wanted ? null : growSafely(group, members);
    }
    if (members.size() > wanted) {
      return Collections.min(
          members.stream().map(id -> without(members, id)).toList(),
          Comparator.comparing(this::crowding));
    }
    return members.stream()
        .sorted(Comparator.comparingInt(this::load).reversed())
        .map(member -> replace(group, members, member))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A removed member counts, since a move that still has one is given a new aim. */
  private boolean hasLiveMajority(List<String> members) {
    long absent =
        members.stream()
            .filter(id -> !available.contains(id) && !topology.removed().contains(id))
            .count();
    return 2 * absent < members.size();
  }

  /** The members with a spare in a dead one's place; null if that is not needed, or not safe. */
  private @Nullable List<String> repair(int group) {
    List<String> members = topology.group(group).members();
    List<String> absent = members.stream().filter(id -> !available.contains(id)).toList();
    // A member that is only restarting is waited for, and a group with no majority cannot change.
    // The last goes first: it may be a newcomer, for which the move would wait for ever.
    return absent.isEmpty() || !dead.containsAll(absent) || 2 * absent.size() >= members.size()
        ? null
        : growSafely(group, without(members, absent.getLast()));
  }

  private @Nullable List<String> replace(int group, List<String> members, String out) {
    List<String> next = grow(group, without(members, out), SpreadLimit.NONE);
    if (next == null) {
      return null;
    }
    int gain = crowding(members).compareTo(crowding(next));
    boolean evens = group != Topology.METADATA && load(out) - load(next.getLast()) > 1;
    return gain > 0 || (gain == 0 && evens) ? next : null;
  }

  /**
   * Waits for a machine or a zone that is down, rather than leave a majority where the next loss
   * may be. A whole region is not waited for: without it, the reboot of one more machine would stop
   * the group. rigs/model/rebuild.pml checks that its return is safe.
   */
  private @Nullable List<String> growSafely(int group, List<String> members) {
    List<Contact> all = topology.contacts(topology.staying());
    Set<String> left =
        all.stream()
            .filter(it -> !dead.contains(it.id()))
            .map(Contact::region)
            .collect(Collectors.toSet());
    List<Contact> usable = all.stream().filter(it -> left.contains(it.region())).toList();
    return grow(group, members, SpreadLimit.of(topology.sizeOf(group), usable));
  }

  /** The members followed by the best newcomer; null if there is none. */
  private @Nullable List<String> grow(int group, List<String> members, SpreadLimit limit) {
    record Choice(String id, Crowding crowding) {}
    List<Contact> present = topology.contacts(members);
    return available.stream()
        .filter(id -> !members.contains(id))
        .map(topology::coordinator)
        .filter(newcomer -> limit.admits(newcomer, present))
        .map(newcomer -> new Choice(newcomer.id(), Crowding.of(with(present, newcomer), policy)))
        .min(
            Comparator.comparing(Choice::crowding)
                .thenComparingInt(it -> load(it.id()))
                // Scatters the groups, so that many coordinators share a dead one's work.
                .thenComparingInt(it -> Sharding.shardOf(it.id() + group, Integer.MAX_VALUE)))
        .map(choice -> with(members, choice.id()))
        .orElse(null);
  }

  private Crowding crowding(List<String> members) {
    return Crowding.of(topology.contacts(members), policy);
  }

  private static <T> List<T> with(List<T> members, T newcomer) {
    var all = new ArrayList<>(members);
    all.add(newcomer);
    return List.copyOf(all);
  }

  private int load(String id) {
    return load.getOrDefault(id, 0);
  }

  private static List<String> without(List<String> members, String id) {
    return members.stream().filter(other -> !other.equals(id)).toList();
  }
}
