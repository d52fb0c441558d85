package dev.forkline.api.http;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a few requests of one route be worked on at a time, where a small request can take much
 * memory. Namespaces that wait take turns.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Waits are meant to be told apart by identity.
final class RouteThrottle {
  private final Duration patience;
  private final SequencedMap<String, SequencedSet<CompletableFuture<Boolean>>> waiting =
      new LinkedHashMap<>();
  private int free;

  RouteThrottle(int atOnce, Duration patience) {
    free = atOnce;
    this.patience = patience;
  }

  /** Fails with a 503 after too long. Otherwise the caller must {@link #pass} its turn on. */
  synchronized CompletableFuture<?> take(String holder) {
    if (free > 0) {
      free--;
      return CompletableFuture.completedFuture(true);
    }
    var turn = new CompletableFuture<Boolean>();
    waiting.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(turn);
    return turn.orTimeout(patience.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(
            _ -> {
              forget(holder, turn);
              throw new ProblemException(503, "This node has too many such requests. Ask again.");
            });
  }

  void pass() {
    CompletableFuture<Boolean> next;
    do {
      next = next();
    } while (next != null && !next.complete(true));
  }

  private synchronized @Nullable CompletableFuture<Boolean> next() {
    var first = waiting.pollFirstEntry();
    if (first == null) {
      free++;
      return null;
    }
    CompletableFuture<Boolean> turn = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      waiting.putLast(first.getKey(), first.getValue());
    }
    return turn;
  }

  private synchronized void forget(String holder, CompletableFuture<Boolean> turn) {
    waiting.computeIfPresent(
        holder, (_, queue) -> queue.remove(turn) && queue.isEmpty() ? null : queue);
  }
}
