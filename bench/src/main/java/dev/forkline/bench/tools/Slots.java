package dev.forkline.bench.tools;

import java.util.OptionalLong;
import java.util.PriorityQueue;

/**
 * A tool's capacity, given out first come, first served. A call's length is known when it arrives,
 * so its place in the queue is just a start time, and hanging up frees nothing.
 */
final class Slots {
  private final PriorityQueue<Long> freeAt = new PriorityQueue<>();
  private final int count;
  private final boolean refuses;

  Slots(int count, boolean refuses) {
    this.count = count;
    this.refuses = refuses;
  }

  /** When the call starts, or nothing if the tool is full and keeps no queue. */
  synchronized OptionalLong take(long now, long lengthMicros) {
    long start = now;
    if (freeAt.size() == count) {
      if (refuses && freeAt.element() > now) {
        return OptionalLong.empty();
      }
      start = Math.max(now, freeAt.remove());
    }
    freeAt.add(start + lengthMicros);
    return OptionalLong.of(start);
  }
}
