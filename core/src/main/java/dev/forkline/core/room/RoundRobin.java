package dev.forkline.core.room;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One queue for each key, served in turn, so that a long one holds up no other. */
public final class RoundRobin<K, T> {
  private final SequencedMap<K, Deque<T>> queues = new LinkedHashMap<>();

  public void add(K key, T item) {
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>(2)).addLast(item);
  }

  /** Puts back an item that is not finished, to be its queue's next. */
  public void addFirst(K key, T item) {
    queues.computeIfAbsent(key, _ -> new ArrayDeque<>(2)).addFirst(item);
  }

  public @Nullable T poll() {
    var next = queues.pollFirstEntry();
    if (next == null) {
      return null;
    }
    T item = next.getValue().removeFirst();
    if (!next.getValue().isEmpty()) {
      queues.put(next.getKey(), next.getValue());
    }
    return item;
  }

  /** Those that have a queue. */
  public Set<K> keys() {
    return Collections.unmodifiableSet(queues.keySet());
  }

  public void clear() {
    queues.clear();
  }

  public boolean isEmpty() {
    return queues.isEmpty();
  }
}
