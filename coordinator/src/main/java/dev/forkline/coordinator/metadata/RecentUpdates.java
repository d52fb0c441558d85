package dev.forkline.coordinator.metadata;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A metadata leader's latest updates, for the copies that are only a little behind. */
final class RecentUpdates {
  private static final int MAX_UPDATES = 8_192;
  private static final long MAX_BYTES = 32L << 20;

  private record Sized(Update update, int bytes) {}

  private final Deque<Sized> newestFirst = new ArrayDeque<>();
  private long bytes;

  void add(Update update, int encodedBytes) {
    newestFirst.addFirst(new Sized(update, encodedBytes));
    bytes += encodedBytes;
    while (newestFirst.size() > MAX_UPDATES || bytes > MAX_BYTES) {
      bytes -= newestFirst.removeLast().bytes();
    }
  }

  /** The last so many, oldest first; null if they are not all kept. */
  @Nullable List<Update> last(long count) {
    return count > newestFirst.size()
        ? null
        : newestFirst.stream().limit(count).map(Sized::update).toList().reversed();
  }
}
