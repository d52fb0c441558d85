package dev.forkline.bench.report;

import org.HdrHistogram.Histogram;

/** How some durations are spread, in seconds. All 0 if there were none. */
public record Spread(long count, double mean, double p50, double p99, double p999, double max) {
  public static Spread of(Histogram micros) {
    return new Spread(
        micros.getTotalCount(),
        micros.getMean() / 1e6,
        micros.getValueAtPercentile(50) / 1e6,
        micros.getValueAtPercentile(99) / 1e6,
        micros.getValueAtPercentile(99.9) / 1e6,
        micros.getMaxValue() / 1e6);
  }
}
