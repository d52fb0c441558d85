package dev.forkline.bench.neighbour;

import dev.forkline.bench.report.Spread;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What became of one namespace's workflows. */
final class Fates {
  enum Fate {
    /** It ended as the serial run does, which may be a failure. */
    RIGHT,
    WRONG,
    IN_DOUBT,
    UNFINISHED,
    REFUSED,
    /** It ended, but its history had gone to make room before it was read. */
    DROPPED
  }

  /** {@code refusals} times every 429 and 503 to a submission, also of one that got in later. */
  record Summary(Map<Fate, Long> counts, Spread refusals, @Nullable String firstProblem) {
    long of(Fate fate) {
      return counts.getOrDefault(fate, 0L);
    }
  }

  private final Map<Fate, Long> counts = new EnumMap<>(Fate.class);
  private final Histogram refusalMicros = new Histogram(2);
  private @Nullable String firstProblem;

  synchronized void add(Fate fate) {
    counts.merge(fate, 1L, Long::sum);
  }

  synchronized void add(Fate fate, String problem) {
    add(fate);
    firstProblem = firstProblem == null ? problem : firstProblem;
  }

  /** Whether it is right. */
  boolean judge(String id, Ending seen, Ending serial) {
    if (seen.matches(serial)) {
      add(Fate.RIGHT);
      return true;
    }
    Fate open = seen.status().equals("in_doubt") ? Fate.IN_DOUBT : Fate.UNFINISHED;
    add(
        seen.isOver() ? Fate.WRONG : open,
        id + " is " + seen.status() + " after " + seen.steps().size() + " steps");
    return false;
  }

  synchronized void timeRefusal(long micros) {
    refusalMicros.recordValue(micros);
  }

  synchronized Summary summary() {
    return new Summary(new EnumMap<>(counts), Spread.of(refusalMicros), firstProblem);
  }
}
