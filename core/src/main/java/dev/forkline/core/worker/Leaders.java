package dev.forkline.core.worker;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest leader that a worker has heard from, for each shard. */
final class Leaders {
  private record Known(long term, String coordinator) {}

  private final Map<Integer, Known> byShard = new HashMap<>();

  /** Returns false if a higher term has been seen. */
  boolean heard(int shard, long term, String coordinator) {
    Known known = byShard.get(shard);
    if (known == null || term > known.term()) {
      byShard.put(shard, new Known(term, coordinator));
      return true;
    }
    return term == known.term();
  }

  @Nullable String newest(int shard) {
    Known known = byShard.get(shard);
    return known == null ? null : known.coordinator();
  }
}
