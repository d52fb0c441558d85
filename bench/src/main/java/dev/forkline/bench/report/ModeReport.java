package dev.forkline.bench.report;

import java.util.List;

/**
 * One mode's run.
 *
 * @param speculativeCallsBySecond by when they reached a tool, in seconds since the warm-up
 */
public record ModeReport(
    String mode,
    Checks checks,
    Figures measured,
    Cost cost,
    List<Window> windows,
    long[] speculativeCallsBySecond) {

  /** The arrivals from {@code from} workload seconds after the warm-up; negative within it. */
  public record Window(double from, Figures figures) {}
}
