package dev.forkline.coordinator.workers;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * How late the workers' last heartbeats were, which is as long as work waits there.
 *
 * @param usualMillis on the median worker
 * @param ofCallsMillis on the worker of the median call. Calls go to a few workers, so those can be
 *     swamped while most are idle.
 */
record LateBeats(long usualMillis, long ofCallsMillis) {
  static final LateBeats NONE = new LateBeats(0, 0);

  record Beat(long lateMillis, int calls) {}

  static LateBeats of(Stream<Beat> beats) {
    List<Beat> all = beats.sorted(Comparator.comparingLong(Beat::lateMillis)).toList();
    long calls = all.stream().mapToLong(Beat::calls).sum();
    long passed = 0;
    for (Beat beat : all) {
      passed += beat.calls;
      if (2 * passed >= calls) {
        return new LateBeats(all.get(all.size() / 2).lateMillis, beat.lateMillis);
      }
    }
    return NONE;
  }

  long millis() {
    return Math.max(usualMillis, ofCallsMillis);
  }
}
