package dev.forkline.bench.report;

import java.util.List;

/**
 * One mode's run.
 *
 * @param nearBursts of the measured arrivals, those in the half minutes that hold a burst
 * @param high of the measured arrivals, those whose priority is high
 * @param speculativeCallsBySecond by when they reached a tool, in seconds since the warm-up
 * @param measuredFrom when the warm-up ended, in seconds since the epoch
 */
public record ModeReport(
    String mode,
    Checks checks,
    Figures measured,
    Figures nearBursts,
    Figures high,
    Cost cost,
    List<Window> windows,
    long[] speculativeCallsBySecond,
    List<Slice> slices,
    Phases phases,
    double measuredFrom) {

  /** The arrivals from {@code from} workload seconds after the warm-up; negative within it. */
  public record Window(double from, Figures figures) {}
}
