package dev.forkline.coordinator.admission;

import dev.forkline.coordinator.admission.LiveCounts.ShardCount;
import java.util.HashMap;
import java.util.Map;

/**
 * The live workflows of a shard and its children, from a growth's switch until each has counted its
 * own: what the parent had before, and what has changed in those that have counted.
 */
final class SplitCount {
  /** A sealed term's last word may come late. One that goes on repeating itself is in office. */
  private static final int REPEATS_OF_A_SERVING_TERM = 3;

  private final ShardCount before;
  private final int members;

  /** By shard, its first count since the switch. */
  private final Map<Integer, ShardCount> firsts = new HashMap<>();

  private int repeats;

  SplitCount(ShardCount before, int members) {
    this.before = before.copy();
    this.members = members;
  }

  /** Takes a member's count of all namespaces. */
  void hear(ShardCount count) {
    boolean mayBeOld = count.shard() == before.shard() && count.term() <= before.term();
    if (!mayBeOld || (count.term() == before.term() && ++repeats >= REPEATS_OF_A_SERVING_TERM)) {
      firsts.computeIfAbsent(count.shard(), _ -> count.copy());
    }
  }

  boolean isOver() {
    return firsts.size() == members;
  }

  int live(String namespace, Map<Integer, ShardCount> newest) {
    int first = 0;
    int now = 0;
    for (ShardCount count : firsts.values()) {
      first += count.of(namespace);
      now += newest.getOrDefault(count.shard(), count).of(namespace);
    }
    return now + Math.max(0, before.of(namespace) - first);
  }
}
