package dev.forkline.core.guard.servers;

import org.jspecify.annotations.Nullable;

/** When a server, or a path on it, last had a speculative call open. */
final class LatestGuess {
  private static final long NEVER = Long.MIN_VALUE;

  private int open;
  private long at = NEVER;

  void opened() {
    open++;
  }

  void ended(long now) {
    open--;
    at = Math.max(at, now);
  }

  /** Takes in another node's {@link #agoMillis}. */
  void heard(@Nullable Long agoMillis, long now) {
    if (agoMillis != null) {
      at = Math.max(at, now - agoMillis);
    }
  }

  /** Null if there has been none. */
  @Nullable Long agoMillis(long now) {
    if (open > 0) {
      return 0L;
    }
    return at == NEVER ? null : Math.max(0, now - at);
  }

  boolean isSince(long time) {
    return open > 0 || at >= time;
  }
}
