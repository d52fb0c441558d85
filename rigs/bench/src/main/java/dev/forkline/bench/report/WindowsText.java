package dev.forkline.bench.report;

import static dev.forkline.bench.report.Table.format;
import static java.util.stream.Collectors.joining;

import dev.forkline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** How a run changed over time: by window of arrival, or by run number. */
final class WindowsText {
  private static final int FINE_SECONDS = 5;

  private WindowsText() {}

  static String of(Report report) {
    var last = report.modes().getLast();
    if (report.settings().byRunNumber()) {
      return byRunNumber(last);
    }
    boolean limited = !report.settings().slots().isEmpty();
    return byArrival(report, limited) + (limited ? "\n" + speculativeCalls(last) : "");
  }

  private static String byArrival(Report report, boolean limited) {
    var heads = new ArrayList<>(List.of("p50, s", "p99, s", "calls"));
    if (limited) {
      heads.addAll(List.of("429s (confirmed)", "confirmed queueing p99, s"));
    }
    var table = new Table();
    table.add("arrivals from", heads);
    for (var window : report.modes().getLast().windows()) {
      if (window.from() >= 0) {
        table.add(
            format("%.0f s", window.from()), cells(report, window.from()).subList(0, heads.size()));
      }
    }
    var modes = report.modes().stream().map(ModeReport::mode).collect(joining(" / "));
    return "By time of arrival, as " + modes + ":\n" + table;
  }

  private static List<String> cells(Report report, double from) {
    var modes =
        report.modes().stream()
            .flatMap(mode -> mode.windows().stream())
            .filter(window -> window.from() == from)
            .map(ModeReport.Window::figures)
            .toList();
    List<Function<Figures, String>> columns =
        List.of(
            f -> format("%.1f", f.waits().p50()),
            f -> format("%.1f", f.waits().p99()),
            f -> format("%.1f", f.callsPerWorkflow()),
            f -> format("%d (%d)", f.refusals(), f.confirmedRefusals()),
            f -> format("%.2f", f.confirmedQueueing().p99()));
    return columns.stream().map(cell -> modes.stream().map(cell).collect(joining(" / "))).toList();
  }

  private static String speculativeCalls(ModeReport mode) {
    var calls = mode.speculativeCallsBySecond();
    var table = new Table();
    for (int from = 0; from < calls.length; from += Workload.WINDOW_SECONDS) {
      int end = Math.min(calls.length, from + Workload.WINDOW_SECONDS);
      table.add(
          from + " s",
          IntStream.iterate(from, second -> second < end, second -> second + FINE_SECONDS)
              .mapToObj(
                  second ->
                      "" + Arrays.stream(calls, second, Math.min(end, second + FINE_SECONDS)).sum())
              .toList());
    }
    return "Speculative calls that reached the tools in each " + FINE_SECONDS + " s:\n" + table;
  }

  private static String byRunNumber(ModeReport mode) {
    var table = new Table();
    table.add("run", List.of("mean wait, s", "gain", "ceiling's gain", "calls"));
    for (int run = 0; run < mode.windows().size(); run++) {
      var figures = mode.windows().get(run).figures();
      table.add(
          "" + (run + 1),
          List.of(
              format("%.2f", figures.waits().mean()),
              format("%.2f", figures.toolSum().mean() / figures.waits().mean()),
              format("%.2f", figures.toolSum().mean() / figures.ceiling().mean()),
              format("%.1f", figures.callsPerWorkflow())));
    }
    return "By run number, with the gain over the sum of the tools' latencies:\n" + table;
  }
}
