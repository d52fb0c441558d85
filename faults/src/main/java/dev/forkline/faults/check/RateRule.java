package dev.forkline.faults.check;

import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Flood;
import java.util.List;

/** Replays a tool's token bucket on the arrivals, which checks every stretch of time at once. */
record RateRule(List<Metered> calls, List<Fault> faults, Verdict verdict) {
  /** A call takes its token when it is ordered, and a worker may send it a few seconds later. */
  private static final int LATE_SECONDS = 5;

  private static final int MOST_AHEAD = Flood.BURST + Flood.RATE * LATE_SECONDS;

  void check() {
    double level = 0;
    long previous = 0;
    for (long arrived : calls.stream().mapToLong(Metered::arrived).sorted().toArray()) {
      level = Math.max(0, level - (arrived - previous) / 1e6 * Flood.RATE);
      previous = arrived;
      // A starved tool reads in a bunch what was sent evenly.
      if (faults.stream().noneMatch(f -> f.slowsTools() && f.overlaps(arrived, arrived))) {
        double ahead = ++level;
        verdict.check(
            Rule.RATE_LIMIT,
            ahead <= MOST_AHEAD,
            () -> "at %.1f s, %.0f calls were ahead of the rate".formatted(arrived / 1e6, ahead));
      }
    }
  }
}
