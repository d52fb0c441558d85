package dev.forkline.coordinator.shard;

import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.Descent;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Of the shards that this node has led, which were split from which. Thread-safe. */
final class SplitShards {
  private final Map<Integer, List<Integer>> families = new ConcurrentHashMap<>();

  synchronized void add(ShardTerm seat) {
    if (seat.descent() != null) {
      for (Descent.Forebear forebear : seat.descent().forebears()) {
        Stream<Integer> all =
            Stream.concat(with(forebear.shard()).stream(), Stream.of(seat.shard()));
        families.put(forebear.shard(), all.distinct().toList());
      }
    }
  }

  /** A shard, and those that may have inherited its calls. */
  List<Integer> with(int shard) {
    List<Integer> family = families.get(shard);
    return family == null ? List.of(shard) : family;
  }
}
