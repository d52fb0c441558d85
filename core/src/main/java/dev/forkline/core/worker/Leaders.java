package dev.forkline.core.worker;

import java.util.HashMap;
import java.util.Map;

/** The newest term that a worker has heard from, for each shard. */
final class Leaders {
  private final Map<Integer, Long> terms = new HashMap<>();

  /** Returns false if a higher term has been seen. */
  boolean heard(int shard, long term) {
    return terms.merge(shard, term, Math::max) == term;
  }
}
