package dev.forkline.transport;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.RoundRobin;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Serves lines in turn. A namespace's reads share one turn, and take turns at that. So a write,
 * which has only seconds to cross, does not wait for each step that is reading.
 */
final class LineTurns<T> {
  private final SequencedMap<ByteBudget.Line, RoundRobin<ByteBudget.Line, T>> turns =
      new LinkedHashMap<>();

  void add(ByteBudget.Line line, T item) {
    turnOf(line).add(line, item);
  }

  /** Puts back an item that is not finished, to be its line's next. */
  void addFirst(ByteBudget.Line line, T item) {
    turnOf(line).addFirst(line, item);
  }

  private RoundRobin<ByteBudget.Line, T> turnOf(ByteBudget.Line line) {
    var key = line.ofWrites() ? line : new ByteBudget.Line(line.namespace(), "");
    return turns.computeIfAbsent(key, _ -> new RoundRobin<>());
  }

  @Nullable T poll() {
    var next = turns.pollFirstEntry();
    if (next == null) {
      return null;
    }
    T item = next.getValue().poll();
    if (!next.getValue().isEmpty()) {
      turns.put(next.getKey(), next.getValue());
    }
    return item;
  }

  void clear() {
    turns.clear();
  }

  boolean isEmpty() {
    return turns.isEmpty();
  }
}
