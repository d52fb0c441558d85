package dev.forkline.coordinator.admission;

import java.util.Arrays;

/** The last second's readings of how long work waits inside the node. */
final class Delays {
  private final long[] readings = new long[5];
  private int next;

  void add(long millis) {
    readings[next] = millis;
    next = (next + 1) % readings.length;
  }

  /** A queue that has emptied once among them was a burst or a pause, and no overload. */
  long least() {
    return sorted()[0];
  }

  long median() {
    return sorted()[readings.length / 2];
  }

  private long[] sorted() {
    return Arrays.stream(readings).sorted().toArray();
  }
}
