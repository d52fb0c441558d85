package dev.forkline.api.http;

import dev.forkline.core.room.MemoryShare;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the memory of one kind of open request on a node. A namespace gets at most four times what
 * is free, so the one that asks most is refused while others still find room.
 */
final class OpenRequestBudget {
  private static final int MOST_FOR_EACH_FREE = 4;

  private final String refusal;
  private final Map<String, Long> taken = new HashMap<>();
  private final MemoryShare memory;

  OpenRequestBudget(MemoryShare memory, String refusal) {
    this.memory = memory;
    this.refusal = refusal;
  }

  /** Returns what gives the seat back, which must run once at most; or throws a 503. */
  synchronized Runnable take(String holder, long bytes) {
    if (taken.getOrDefault(holder, 0L) + bytes
        > MOST_FOR_EACH_FREE * (memory.freeBytes() - bytes)) {
      throw new ProblemException(503, refusal);
    }
    add(holder, bytes);
    return () -> add(holder, -bytes);
  }

  private synchronized void add(String holder, long bytes) {
    taken.merge(holder, bytes, (before, more) -> before + more == 0 ? null : before + more);
    memory.add(bytes);
  }
}
