package dev.forkline.core.sharing;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest reply to each query that this node has seen, within a bound. The oldest goes first.
 */
final class RecentReplies {
  /** A read that wanted it in time may ask a little later. */
  private static final long GRACE_MILLIS = 1_000;

  private static final int OVERHEAD_BYTES = 600;
  private static final int MILESTONE_BYTES = 150;

  private record Kept(SharedCall call, long bytes, long until) {}

  private final long maxBytes;
  private final SequencedMap<SharedQuery, Kept> replies = new LinkedHashMap<>();
  private long bytes;

  RecentReplies(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Nullable SharedCall get(SharedQuery query) {
    Kept kept = replies.get(query);
    return kept == null ? null : kept.call();
  }

  void put(SharedQuery query, SharedCall call, SharedCall.Success success) {
    SharedCall known = get(query);
    if (known != null && known.sentAt() > call.sentAt()) {
      return;
    }
    remove(query);
    long size =
        OVERHEAD_BYTES + (long) MILESTONE_BYTES * call.after().size() + success.output().size();
    replies.put(
        query, new Kept(call, size, success.answeredAt() + call.keepMillis() + GRACE_MILLIS));
    bytes += size;
    while (bytes > maxBytes) {
      remove(replies.firstEntry().getKey());
    }
  }

  void sweep(long now) {
    replies.entrySet().stream()
        .filter(entry -> now >= entry.getValue().until())
        .map(entry -> entry.getKey())
        .toList()
        .forEach(this::remove);
  }

  private void remove(SharedQuery query) {
    Kept kept = replies.remove(query);
    bytes -= kept == null ? 0 : kept.bytes();
  }

  long bytes() {
    return bytes;
  }
}
