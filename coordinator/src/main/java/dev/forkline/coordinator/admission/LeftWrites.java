package dev.forkline.coordinator.admission;

import dev.forkline.core.room.MemoryShare;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The heap of the writes for which no step waits: doubts that keep a shared key, and notices. They
 * outlast their workflows and must not be dropped, so only a refusal of new ones can bound them.
 * Thread-safe.
 */
public final class LeftWrites {
  /** A namespace with less is never refused, whatever the others have left. */
  private static final long FEW_BYTES = 1 << 20;

  /** So that one namespace gets two thirds at most. */
  private static final int HELD_PER_FREE = 2;

  private final Map<String, Long> held = new ConcurrentHashMap<>();
  private final MemoryShare memory;

  LeftWrites(MemoryShare memory) {
    this.memory = memory;
  }

  public void add(String namespace, long bytes) {
    held.merge(namespace, bytes, (before, _) -> before + bytes == 0 ? null : before + bytes);
    memory.add(bytes);
  }

  @Nullable String refusal(String namespace) {
    return held.getOrDefault(namespace, 0L)
            > Math.max(FEW_BYTES, HELD_PER_FREE * memory.freeBytes())
        ? "This namespace has more writes in doubt and unsent notices than the cluster has room for."
            + " Resolve them, or let them go out."
        : null;
  }
}
