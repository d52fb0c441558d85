package dev.forkline.coordinator.metadata;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A metadata leader's latest updates, for the copies that are only a little behind. */
final class RecentUpdates {
  private static final int MAX_UPDATES = 8_192;
  private static final long MAX_BYTES = 32L << 20;

  private record Sized(@Nullable String base, Update update, int bytes) {}

  private final Deque<Sized> newestFirst = new ArrayDeque<>();
  private long bytes;

  /** {@code base} is the lineage that the update was applied to. */
  void add(@Nullable String base, Update update, int encodedBytes) {
    newestFirst.addFirst(new Sized(base, update, encodedBytes));
    bytes += encodedBytes;
    while (newestFirst.size() > MAX_UPDATES || bytes > MAX_BYTES) {
      bytes -= newestFirst.removeLast().bytes();
    }
  }

  /** Whether the last so many, at least one, are kept, and were applied to this lineage. */
  boolean continues(@Nullable String lineage, long count) {
    return newestFirst.stream()
        .skip(count - 1)
        .limit(1)
        .anyMatch(first -> Objects.equals(first.base(), lineage));
  }

  /** The last so many, oldest first; null if they are not all kept. */
  @Nullable List<Update> last(long count) {
    return count > newestFirst.size()
        ? null
        : newestFirst.stream().limit(count).map(Sized::update).toList().reversed();
  }
}
