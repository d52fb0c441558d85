package dev.forkline.coordinator.health;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** What the live coordinators' disks mean for a change of leader. Thread-safe. */
public final class DiskSpeeds {
  /** A change of leader stops its shard for four syncs. */
  private static final long SLOWEST_FOR_A_CHANGE_MILLIS = 500;

  final StandingReadings syncs = new StandingReadings();

  /** Puts a node after those of these whose disks are much quicker. Disks that are alike tie. */
  public Comparator<String> quickestFirst(Collection<String> nodes) {
    long quickest = nodes.stream().mapToLong(syncs::millis).min().orElse(0);
    long muchSlower = Math.max(Diagnosis.HARMFUL_SYNC_MILLIS, Diagnosis.TIMES_SLOWER * quickest);
    List<String> slow = nodes.stream().filter(node -> syncs.millis(node) >= muchSlower).toList();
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
    return syncs.millis(node) <= SLOWEST_FOR_A_CHANGE_MILLIS;
  }
}
