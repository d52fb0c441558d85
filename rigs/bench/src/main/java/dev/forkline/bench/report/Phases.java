package dev.forkline.bench.report;

import static dev.forkline.bench.report.Table.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Where the measured workflows' time went, in a form that can be added to other generators'. The
 * rows are each {@link Phase}, then the whole wait, then its ceiling.
 *
 * @param spreads for each row, a compressed histogram of microseconds
 * @param sumsByWait for the workflows of each tenth of a second of wait, each row's microseconds,
 *     and then their count
 */
public record Phases(List<byte[]> spreads, Map<Long, long[]> sumsByWait) {
  private static final List<String> ROWS =
      Stream.concat(
              Arrays.stream(Phase.values()).map(phase -> phase.label),
              Stream.of("the whole wait", "its ceiling"))
          .toList();
  private static final int COUNT = ROWS.size();
  private static final long BAND_MICROS = 100_000;

  /** Adds workflows up, or reports. */
  static final class Sum {
    private final List<Histogram> spreads = ROWS.stream().map(_ -> new Histogram(3)).toList();
    private final SortedMap<Long, long[]> sumsByWait = new TreeMap<>();

    void add(Outcome outcome, long ceilingMicros) {
      long wait = outcome.ended() - outcome.due();
      long[] rows = Arrays.copyOf(Phase.split(outcome), COUNT + 1);
      rows[COUNT - 2] = wait;
      rows[COUNT - 1] = ceilingMicros;
      rows[COUNT] = 1;
      for (int row = 0; row < COUNT; row++) {
        spreads.get(row).recordValue(Math.max(0, rows[row]));
      }
      addTo(wait / BAND_MICROS, rows);
    }

    void add(Phases phases) {
      for (int row = 0; row < COUNT; row++) {
        spreads.get(row).add(Histograms.unpack(phases.spreads.get(row)));
      }
      phases.sumsByWait.forEach(this::addTo);
    }

    private void addTo(long band, long[] rows) {
      long[] sums = sumsByWait.computeIfAbsent(band, _ -> new long[COUNT + 1]);
      Arrays.setAll(sums, row -> sums[row] + rows[row]);
    }

    Phases phases() {
      return new Phases(spreads.stream().map(Histograms::pack).toList(), new TreeMap<>(sumsByWait));
    }

    String text() {
      var table = new Table();
      table.add(
          "phase, s",
          List.of("p50", "p90", "p99", "last", "mean", "of the fastest 90%", "of the slowest 1%"));
      var means = List.of(means(0, 1), means(0, 0.9), means(0.99, 1));
      for (int row = 0; row < COUNT; row++) {
        var cells = new ArrayList<String>();
        for (int percentile : new int[] {50, 90, 99, 100}) {
          cells.add(format("%.3f", spreads.get(row).getValueAtPercentile(percentile) / 1e6));
        }
        for (double[] mean : means) {
          cells.add(format("%.3f", mean[row] / mean[COUNT] / 1e6));
        }
        table.add(ROWS.get(row), cells);
      }
      return table.toString();
    }

    /** The sums of the workflows between two ranks of their waits, each from 0 to 1. */
    private double[] means(double fromRank, double toRank) {
      long all = spreads.getFirst().getTotalCount();
      var total = new double[COUNT + 1];
      long before = 0;
      for (long[] sums : sumsByWait.values()) {
        double inside =
            Math.min((double) (before + sums[COUNT]), toRank * all)
                - Math.max((double) before, fromRank * all);
        double share = Math.max(0, inside) / sums[COUNT];
        Arrays.setAll(total, row -> total[row] + share * sums[row]);
        before += sums[COUNT];
      }
      return total;
    }
  }
}
