package dev.forkline.core.shard.requests;

import dev.forkline.core.state.WorkflowKey;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * When this leader's latest workflows' ends were committed, for their timelines. No batch can hold
 * the time of its own commit, and a further batch for each workflow would cost more than it tells.
 */
final class Endings {
  private static final int MAX_KEPT = 500;

  private final SequencedMap<WorkflowKey, Long> committedAt = new LinkedHashMap<>();

  void add(WorkflowKey key, long now) {
    committedAt.putLast(key, now);
    if (committedAt.size() > MAX_KEPT) {
      committedAt.pollFirstEntry();
    }
  }

  /** 0 if it is not known. */
  long committedAt(WorkflowKey key) {
    return committedAt.getOrDefault(key, 0L);
  }
}
