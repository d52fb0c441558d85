package dev.forkline.faults.check;

import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Metered;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.workload.Flood;
import java.util.List;
import java.util.function.Predicate;

/** Replays a tool's token bucket on the arrivals, which checks every stretch of time at once. */
record RateRule(List<Metered> calls, List<Fault> faults, Verdict verdict) {
  /** A call spends its token as it is handed to a worker, which may be young and short of CPU. */
  private static final int WAY_SECONDS = 2;

  /** Calls that a fault has held up on that way come in a bunch. */
  private static final int HELD_UP_SECONDS = 5;

  void check() {
    replay(Fault::slowsTools, HELD_UP_SECONDS); // A starved tool bunches them without bound.
    replay(Fault::delaysMessages, WAY_SECONDS);
  }

  private void replay(Predicate<Fault> leftOut, int lateSeconds) {
    var excuses = faults.stream().filter(leftOut).toList();
    double level = 0;
    long previous = 0;
    for (long arrived : calls.stream().mapToLong(Metered::arrived).sorted().toArray()) {
      level = Math.max(0, level - (arrived - previous) / 1e6 * Flood.RATE);
      previous = arrived;
      long since = arrived - (HELD_UP_SECONDS - lateSeconds) * 1_000_000L;
      if (excuses.stream().noneMatch(fault -> fault.overlaps(since, arrived))) {
        double ahead = ++level;
        verdict.check(
            Rule.RATE_LIMIT,
            ahead <= Flood.BURST + Flood.RATE * lateSeconds,
            () -> "at %.1f s, %.0f calls were ahead of the rate".formatted(arrived / 1e6, ahead));
      }
    }
  }
}
