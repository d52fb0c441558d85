package dev.forkline.core.shard.term;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Numbered entries by time, and then by order. It holds only numbers, side by side, because a tree
 * of timers spends its time fetching other workflows' memory.
 */
final class TimeHeap {
  // By place in a binary heap.
  private long[] times = new long[16];
  private long[] orders = new long[16];

  /** Past {@link #size} it holds the numbers that are free. */
  private int[] entries = IntStream.range(0, 16).toArray();

  /** By entry. */
  private int[] places = new int[16];

  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  int first() {
    return entries[0];
  }

  long firstTime() {
    return times[0];
  }

  /** Returns the entry's number, which is at most the most entries that it has ever held. */
  int add(long time, long order) {
    if (size == entries.length) {
      grow();
    }
    int entry = entries[size++];
    settle(size - 1, entry, time, order);
    return entry;
  }

  void remove(int entry) {
    int last = --size;
    if (places[entry] != last) {
      settle(places[entry], entries[last], times[last], orders[last]);
      entries[last] = entry;
    }
  }

  /** Puts an entry where it belongs, going up or down from a place that is free. */
  private void settle(int free, int entry, long time, long order) {
    int place = free;
    while (place > 0 && !isBefore((place - 1) / 2, time, order)) {
      place = fill(place, (place - 1) / 2);
    }
    for (int child = 2 * place + 1; child < size; child = 2 * place + 1) {
      boolean second = child + 1 < size && isBefore(child + 1, times[child], orders[child]);
      int earlier = second ? child + 1 : child;
      if (!isBefore(earlier, time, order)) {
        break;
      }
      place = fill(place, earlier);
    }
    put(place, entry, time, order);
  }

  private boolean isBefore(int place, long time, long order) {
    return times[place] != time ? times[place] < time : orders[place] < order;
  }

  /** Returns the place that is free now. */
  private int fill(int free, int from) {
    put(free, entries[from], times[from], orders[from]);
    return from;
  }

  private void put(int place, int entry, long time, long order) {
    times[place] = time;
    orders[place] = order;
    entries[place] = entry;
    places[entry] = place;
  }

  private void grow() {
    times = Arrays.copyOf(times, 2 * size);
    orders = Arrays.copyOf(orders, 2 * size);
    places = Arrays.copyOf(places, 2 * size);
    entries = IntStream.concat(Arrays.stream(entries), IntStream.range(size, 2 * size)).toArray();
  }
}
