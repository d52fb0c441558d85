package dev.forkline.coordinator.status;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.LeadRank;
import dev.forkline.coordinator.placement.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What the cluster could lose now, with every group keeping a majority that is up.
 *
 * @param regions whether each may be lost
 * @param warnings in words for an operator
 */
public record Survival(SortedMap<String, Boolean> regions, List<String> warnings) {
  static final Survival UNKNOWN = new Survival(new TreeMap<>(), List.of());

  /** Of one group. */
  record Voters(List<String> members, Collection<String> up) {
    boolean outlast(Set<String> lost) {
      return 2 * members.stream().filter(id -> up.contains(id) && !lost.contains(id)).count()
          > members.size();
    }

    /** Whether members are down, and it could not lose another. */
    boolean hasNoSpare() {
      long running = members.stream().filter(up::contains).count();
      return running < members.size() && 2 * (running - 1) <= members.size();
    }

    boolean mayCommitWithin(Set<String> place) {
      return 2 * members.stream().filter(place::contains).count() > members.size();
    }
  }

  /** By what one node knows without asking: who should hold each group, and whom it hears. */
  public static Survival of(Topology topology, Collection<String> live) {
    List<Voters> groups =
        topology.groups().keySet().stream()
            .filter(topology::isInUse)
            .map(group -> new Voters(topology.group(group).members(), live))
            .toList();
    return of(topology, groups, List.of());
  }

  static Survival of(Topology topology, List<Voters> groups, List<NodeStatus.Worker> workers) {
    var warnings = new ArrayList<String>();
    var regions = new TreeMap<String, Boolean>();
    Map<String, Set<String>> byRegion = placed(topology, Contact::region);
    byRegion.forEach(
        (region, ids) -> regions.put(region, groups.stream().allMatch(it -> it.outlast(ids))));
    if (byRegion.size() > 1) {
      long bare = groups.stream().filter(Voters::hasNoSpare).count();
      if (bare > 0) {
        warnings.add(
            "%d of %d groups have no replica to spare. Restart no coordinator."
                .formatted(bare, groups.size()));
      }
      byRegion.forEach((region, ids) -> warn("region " + region, ids, groups, warnings));
      warnOfWorkers(workers, regions.keySet(), warnings);
    }
    Map<String, Set<String>> byZone =
        placed(topology, it -> it.zone() + (regions.size() > 1 ? " of " + it.region() : ""));
    if (topology.coordinators().values().stream().map(Contact::zone).distinct().count() > 1) {
      byZone.forEach((zone, ids) -> warn("zone " + zone, ids, groups, warnings));
    }
    List<String> leadIn = topology.policy().leadIn();
    if (!leadIn.isEmpty()
        && topology.staying().stream()
            .noneMatch(id -> topology.leadRank(id) == LeadRank.PREFERRED)) {
      warnings.add(
          "Leaders are to be in %s, where no coordinator may lead."
              .formatted(String.join(" or ", leadIn)));
    }
    return new Survival(regions, List.copyOf(warnings));
  }

  /** In order. */
  public List<String> regionsThatMayBeLost() {
    return regions.entrySet().stream().filter(Map.Entry::getValue).map(Map.Entry::getKey).toList();
  }

  private static Map<String, Set<String>> placed(
      Topology topology, Function<Contact, String> place) {
    return topology.coordinators().values().stream()
        .collect(
            Collectors.groupingBy(
                place, TreeMap::new, Collectors.mapping(Contact::id, Collectors.toSet())));
  }

  private static void warn(
      String place, Set<String> ids, List<Voters> groups, List<String> warnings) {
    long stopped = groups.stream().filter(it -> !it.outlast(ids)).count();
    long within = groups.stream().filter(it -> it.mayCommitWithin(ids)).count();
    if (stopped > 0) {
      warnings.add(
          "The loss of %s would stop %d of %d groups.%s"
              .formatted(
                  place,
                  stopped,
                  groups.size(),
                  within == 0
                      ? ""
                      : " It has the majority of %d, whose latest steps may be nowhere else."
                          .formatted(within)));
    }
  }

  private static void warnOfWorkers(
      List<NodeStatus.Worker> workers, Set<String> regions, List<String> warnings) {
    List<String> manned =
        workers.stream()
            .map(NodeStatus.Worker::region)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (manned.size() == 1 && regions.contains(manned.getFirst())) {
      warnings.add(
          "Every worker is in region %s, so its loss would stop all calls."
              .formatted(manned.getFirst()));
    }
  }
}
