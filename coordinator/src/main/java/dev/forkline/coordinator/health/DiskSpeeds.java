package dev.forkline.coordinator.health;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * How long each live coordinator's syncs take. A reading falls back when a slow sync ends, and
 * rises with the age of the next, so equal disks seldom read alike. A slow reading therefore stands
 * until another such sync could have shown. Thread-safe.
 */
public final class DiskSpeeds {
  private static final long HEARD_WITHIN_MILLIS = 2 * HealthMonitor.TELL_EVERY_MILLIS;

  /** One long stall must not mark a disk for as long again. */
  private static final long LONGEST_STANDING_MILLIS = 10_000;

  /** A change of leader stops its shard for four syncs. */
  private static final long SLOWEST_FOR_A_CHANGE_MILLIS = 500;

  private record Reading(long millis, long standsUntil) {}

  /** Of each node, those that stand, the slowest first. */
  private final Map<String, List<Reading>> readings = new ConcurrentHashMap<>();

  void read(String node, long syncMillis, long now) {
    long stands = Math.min(syncMillis, LONGEST_STANDING_MILLIS) + HEARD_WITHIN_MILLIS;
    readings.merge(
        node,
        List.of(new Reading(syncMillis, now + stands)),
        (earlier, latest) ->
            Stream.concat(
                    earlier.stream()
                        .filter(it -> it.millis() > syncMillis && it.standsUntil() >= now),
                    latest.stream())
                .toList());
  }

  void retain(Collection<String> live) {
    readings.keySet().retainAll(live);
  }

  /** It is 0 for a node that has told nothing. */
  long syncMillis(String node) {
    List<Reading> standing = readings.get(node);
    return standing == null ? 0 : standing.getFirst().millis();
  }

  /** Puts a node after those of these whose disks are much quicker. Disks that are alike tie. */
  public Comparator<String> quickestFirst(Collection<String> nodes) {
    long quickest = nodes.stream().mapToLong(this::syncMillis).min().orElse(0);
    long muchSlower = Math.max(Diagnosis.HARMFUL_SYNC_MILLIS, Diagnosis.TIMES_SLOWER * quickest);
    List<String> slow = nodes.stream().filter(node -> syncMillis(node) >= muchSlower).toList();
    return Comparator.comparing(slow::contains);
  }

  /** Without those whose disks are much slower than the quickest's. */
  public List<String> quickest(List<String> nodes) {
    Comparator<String> order = quickestFirst(nodes);
    return nodes.stream()
        .filter(node -> nodes.stream().allMatch(other -> order.compare(node, other) <= 0))
        .toList();
  }

  /** Whether the heir and enough voters sync quickly enough for a hand-over that could wait. */
  public boolean allowAHandOver(String heir, Collection<String> members) {
    long quick = members.stream().filter(this::isQuickEnough).count();
    return isQuickEnough(heir) && 2 * quick > members.size();
  }

  private boolean isQuickEnough(String node) {
    return syncMillis(node) <= SLOWEST_FOR_A_CHANGE_MILLIS;
  }
}
