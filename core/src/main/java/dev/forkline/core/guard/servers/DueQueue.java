package dev.forkline.core.guard.servers;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * When each tool or server next needs a look, so that a node with thousands looks only at those
 * few.
 */
public final class DueQueue<K extends Comparable<K>> {
  private record Entry<K>(long at, K key) {}

  private final NavigableSet<Entry<K>> entries =
      new TreeSet<>(Comparator.<Entry<K>>comparingLong(Entry::at).thenComparing(Entry::key));
  private final Map<K, Entry<K>> byKey = new HashMap<>();

  /** Replaces its earlier time, if it has one. The end of time takes it off the schedule. */
  public void set(K key, long at) {
    var entry = new Entry<>(at, key);
    Entry<K> old = byKey.put(key, entry);
    if (old != null) {
      entries.remove(old);
    }
    if (at == Long.MAX_VALUE) {
      byKey.remove(key);
    } else {
      entries.add(entry);
    }
  }

  /** Moves those that are due to {@code due}. */
  public void takeDue(long now, Set<K> due) {
    while (nextAt() <= now) {
      K key = entries.removeFirst().key();
      byKey.remove(key);
      due.add(key);
    }
  }

  public long nextAt() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.first().at();
  }
}
