package dev.forkline.store;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Which of the replicas that are leaving a node are outside its budget. A move may never end, so
 * one that has grown much since it began counts again.
 */
final class Exemptions {
  /** Four shards move at a time, which makes a tenth. */
  private static final int ONE_PART_IN = 40;

  private final long slackBytes;
  private final Map<ShardStore, Long> firstSizes = new HashMap<>();
  private final Set<ShardStore> exempt = new HashSet<>();

  Exemptions(long budgetBytes) {
    slackBytes = budgetBytes / ONE_PART_IN;
  }

  /** Takes the sizes of all that are leaving now. */
  Set<ShardStore> among(Map<ShardStore, Long> leaving) {
    firstSizes.keySet().retainAll(leaving.keySet());
    exempt.retainAll(leaving.keySet());
    leaving.forEach(
        (store, bytes) -> {
          Long first = firstSizes.putIfAbsent(store, bytes);
          if (first == null) {
            exempt.add(store);
          } else if (bytes > first + slackBytes) {
            exempt.remove(store);
          }
        });
    return Set.copyOf(exempt);
  }
}
