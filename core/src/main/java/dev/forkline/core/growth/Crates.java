package dev.forkline.core.growth;

import dev.forkline.core.state.Fact;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The facts for each child's next consignment. They all leave once any is full. */
final class Crates {
  /** What a fact is taken to need beside its values. */
  static final int FACT_BYTES = 300;

  /**
   * What all may hold together, in full crates. A copy waits for its slowest child each time, so
   * with many children it must send more, or workflows end faster than they are copied.
   */
  private static final int MAX_FULL_CRATES = 4;

  final List<Integer> children;

  /** The count once the cluster has grown. */
  final int shards;

  private final long maxBytes;
  private Map<Integer, List<Fact>> facts = new TreeMap<>();
  private final Map<Integer, Long> bytesByChild = new TreeMap<>();
  private long fullest;
  private long bytes;

  Crates(List<Integer> children, int shards, long maxBytes) {
    this.children = children;
    this.shards = shards;
    this.maxBytes = maxBytes;
  }

  /** False for the parent itself, and for a shard that an earlier growth has split off. */
  boolean isChild(int shard) {
    return children.contains(shard);
  }

  void add(int shard, Fact fact, long valueBytes) {
    if (isChild(shard)) {
      facts.computeIfAbsent(shard, _ -> new ArrayList<>()).add(fact);
      long size = FACT_BYTES + valueBytes;
      fullest = Math.max(fullest, bytesByChild.merge(shard, size, Long::sum));
      bytes += size;
    }
  }

  void addToAll(Fact fact, long valueBytes) {
    children.forEach(child -> add(child, fact, valueBytes));
  }

  long room() {
    return Math.min(maxBytes - fullest, MAX_FULL_CRATES * maxBytes - bytes);
  }

  Map<Integer, List<Fact>> take() {
    Map<Integer, List<Fact>> taken = facts;
    facts = new TreeMap<>();
    bytesByChild.clear();
    fullest = 0;
    bytes = 0;
    return taken;
  }
}
