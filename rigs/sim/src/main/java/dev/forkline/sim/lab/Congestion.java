package dev.forkline.sim.lab;

import dev.forkline.sim.world.Agenda;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What confirmed calls met on their way, second by second. */
final class Congestion {
  /** The time that they queued, at the gate or at the tool, and the 429s that they got. */
  static final class Count {
    long queuedMillis;
    long refused;

    /** The guessed calls that the tools got beside them. */
    long guessed;

    /** How many of those were refused. */
    long refusedGuesses;
  }

  /** The workflows that failed, and those that stopped at a write in doubt. */
  int failed;

  int doubts;

  private final NavigableMap<Long, Count> seconds = new TreeMap<>();

  Count at(long now) {
    return seconds.computeIfAbsent((now - Agenda.START) / 1_000, _ -> new Count());
  }

  Count during(long fromSecond, long length) {
    var sum = new Count();
    for (Count second : seconds.subMap(fromSecond, fromSecond + length).values()) {
      sum.queuedMillis += second.queuedMillis;
      sum.refused += second.refused;
      sum.guessed += second.guessed;
      sum.refusedGuesses += second.refusedGuesses;
    }
    return sum;
  }
}
