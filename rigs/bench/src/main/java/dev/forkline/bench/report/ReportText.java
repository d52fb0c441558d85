package dev.forkline.bench.report;

import static dev.forkline.bench.report.Table.format;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A report for the terminal. Its last line starts with {@code RESULT}, for scripts. */
public final class ReportText {
  /** Some of the measured workflows, whose waits are given apart if there are any. */
  private record Part(String name, Function<ModeReport, Figures> figures) {}

  private static final List<Part> PARTS =
      List.of(new Part("bursts", ModeReport::nearBursts), new Part("high", ModeReport::high));

  private final Report report;
  private final ModeReport last;
  private final Table table = new Table();

  private ReportText(Report report) {
    this.report = report;
    last = report.modes().getLast();
  }

  public static String of(Report report) {
    var text = new ReportText(report);
    return String.join(
        "\n",
        text.heading(),
        text.modes(),
        WindowsText.of(report),
        text.probes() + text.comparisons() + text.failures() + text.summary());
  }

  private String heading() {
    var run = report.settings();
    var lines = new ArrayList<String>();
    lines.add(format("%s, seed %d, on %s", run.workload(), run.seed(), run.cluster()));
    lines.add(
        run.byRunNumber()
            ? format("%d trials, each with a predictor that starts empty", run.namespaces())
            : format(
                "%.1f workflows/s, %.1f%% of peak, in %d namespace(s); %.0f s discarded, %.0f s measured",
                run.rate(),
                100 * run.shareOfPeak(),
                run.namespaces(),
                run.warmup(),
                run.measure()));
    if (run.timeScale() != 1) {
      lines.add(format("Time is scaled by %s: waits below are real seconds.", run.timeScale()));
    }
    if (run.together()) {
      lines.add("The modes ran together, so steps/s, CPU and memory are for all of them at once.");
    }
    if (!run.slots().isEmpty()) {
      lines.add(
          "Tool slots, " + (run.limitsDeclared() ? "declared: " : "not declared: ") + run.slots());
    }
    if (!run.overrides().isEmpty() || run.guessing() != null) {
      lines.add(
          "Changed: "
              + run.overrides()
              + (run.guessing() == null ? "" : " guessing " + run.guessing()));
    }
    return String.join("\n", lines) + "\n";
  }

  private String modes() {
    var best = last.measured();
    row("", ModeReport::mode, "ceiling");
    figure("wait p50, s", "%.2f", f -> f.waits().p50(), best.ceiling().p50());
    figure("wait p99, s", "%.2f", f -> f.waits().p99(), best.ceiling().p99());
    figure("wait p99.9, s", "%.2f", f -> f.waits().p999(), best.ceiling().p999());
    parts().forEach(this::waitsOf);
    figure("first write p50, s", "%.2f", f -> f.firstWrite().p50(), best.ceilingFirstWrite().p50());
    figure("first write p99, s", "%.2f", f -> f.firstWrite().p99(), best.ceilingFirstWrite().p99());
    figure(
        "mean wait / tools' own sum",
        "%.3f",
        f -> f.waits().mean() / f.toolSum().mean(),
        best.ceiling().mean() / best.toolSum().mean());
    figure("calls per workflow", "%.2f", Figures::callsPerWorkflow);
    figure("tool-seconds per workflow", "%.2f", Figures::toolSecondsPerWorkflow);
    figure("429s", "%d", Figures::refusals);
    figure("429s of confirmed calls", "%d", Figures::confirmedRefusals);
    figure("confirmed queueing p99, ms", "%.1f", f -> 1e3 * f.confirmedQueueing().p99());
    figure("gap p50, ms", "%.1f", f -> 1e3 * f.gaps().p50());
    figure("gap p99, ms", "%.1f", f -> 1e3 * f.gaps().p99());
    figure("writes shared", "%d", Figures::sharedWrites);
    figure("reads shared", "%d", Figures::sharedReads);
    costs();
    figure("generator lag p99, ms", "%.1f", f -> 1e3 * f.lag().p99());
    figure("workflows measured", "%d", Figures::workflows);
    row("workflows checked", mode -> "" + mode.checks().checked());
    row("late", mode -> "" + mode.checks().late());
    row("could not be checked", mode -> "" + mode.checks().unchecked());
    row("in doubt", mode -> "" + mode.checks().inDoubt());
    row("  as a tool lost a reply", mode -> "" + mode.checks().inDoubtAfterLostReply());
    if (last.checks().settled() > 0) {
      row("found by a check", mode -> "" + mode.checks().settled());
    }
    row("mismatches", mode -> "" + mode.checks().mismatches());
    return table.toString();
  }

  private List<Part> parts() {
    return PARTS.stream().filter(part -> part.figures().apply(last).workflows() > 0).toList();
  }

  private void waitsOf(Part part) {
    var waits = part.figures().andThen(Figures::waits);
    row("  " + part.name() + " p50, s", mode -> format("%.2f", waits.apply(mode).p50()));
    row("  " + part.name() + " p99, s", mode -> format("%.2f", waits.apply(mode).p99()));
  }

  private void costs() {
    cost("committed steps/s", "%.0f", Cost::stepsPerSecond);
    cost("live workflows", "%.0f", Cost::liveWorkflows);
    if (!last.cost().cpuMillisByRole().isEmpty()) {
      cost("CPU per step, ms", "%.3f", Cost::cpuMillisPerStep);
      for (var role : last.cost().cpuMillisByRole().keySet()) {
        cost("  " + role + "s", "%.3f", cost -> cost.cpuMillisByRole().getOrDefault(role, 0.0));
      }
      cost("memory per live workflow, KB", "%.1f", cost -> cost.bytesPerLiveWorkflow() / 1e3);
    }
    cost("API requests retried", "%d", Cost::apiRetries);
    cost("generator cores", "%.2f", Cost::generatorCores);
  }

  private void figure(
      String label, String pattern, Function<Figures, Object> value, double ceiling) {
    row(label, mode -> format(pattern, value.apply(mode.measured())), format(pattern, ceiling));
  }

  private void figure(String label, String pattern, Function<Figures, Object> value) {
    row(label, mode -> format(pattern, value.apply(mode.measured())));
  }

  private void cost(String label, String pattern, Function<Cost, Object> value) {
    row(label, mode -> format(pattern, value.apply(mode.cost())));
  }

  private void row(String label, Function<ModeReport, String> cell, String... more) {
    var cells = new ArrayList<>(report.modes().stream().map(cell).toList());
    cells.addAll(List.of(more));
    table.add(label, cells);
  }

  private String probes() {
    var probes = report.probes();
    if (probes == null) {
      return "";
    }
    var idle =
        format(
            "Idle gap: p50 %.2f ms, p99 %.2f ms\n",
            1e3 * probes.idleGaps().p50(), 1e3 * probes.idleGaps().p99());
    return idle
        + format(
            "Memory with %d workflows held in a call: %.1f KB each\n",
            probes.held(), probes.bytesPerHeldWorkflow() / 1e3);
  }

  private String comparisons() {
    var text = new StringBuilder();
    report
        .ratios()
        .forEach(
            (other, ratio) ->
                text.append(
                    format(
                        "%s against %s: %.2f times shorter at p50 and %.2f at p99, for %.2f times the calls\n",
                        last.mode(), other, ratio.p50(), ratio.p99(), ratio.calls())));
    return text
        + format(
            "%s has %.0f%% of the ceiling's gain at p50\n", last.mode(), 100 * shareOfCeiling());
  }

  private double shareOfCeiling() {
    return last.measured().ceiling().p50() / last.measured().waits().p50();
  }

  private String failures() {
    return report.checks().flatMap(Checks::lines).map(line -> line + "\n").collect(joining());
  }

  private String summary() {
    var run = report.settings();
    var figures = last.measured();
    var line = new StringBuilder(report.passed() ? "RESULT ok" : "RESULT FAILED");
    line.append(
        format(
            " workload=%s seed=%d share=%.3f time_scale=%s",
            run.workload(), run.seed(), run.shareOfPeak(), run.timeScale()));
    line.append(
        format(
            " mode=%s p50=%.3f p99=%.3f of_ceiling=%.3f",
            last.mode(), figures.waits().p50(), figures.waits().p99(), shareOfCeiling()));
    line.append(
        format(
            " calls=%.3f tool_s=%.3f first_write_p50=%.3f",
            figures.callsPerWorkflow(),
            figures.toolSecondsPerWorkflow(),
            figures.firstWrite().p50()));
    for (var part : parts()) {
      var waits = part.figures().apply(last).waits();
      line.append(
          format(" %1$s_p50=%2$.3f %1$s_p99=%3$.3f", part.name(), waits.p50(), waits.p99()));
    }
    report
        .ratios()
        .forEach(
            (other, ratio) ->
                line.append(
                    format(
                        " %1$s_p50=%2$.3f %1$s_p99=%3$.3f %1$s_calls=%4$.3f %1$s_tool_time=%5$.3f",
                        "vs_" + other, ratio.p50(), ratio.p99(), ratio.calls(), ratio.toolTime())));
    line.append(
        format(
            " steps_per_s=%.0f gap_p99_ms=%.1f cpu_ms=%.3f",
            last.cost().stepsPerSecond(),
            1e3 * figures.gaps().p99(),
            last.cost().cpuMillisByRole().isEmpty() ? Double.NaN : last.cost().cpuMillisPerStep()));
    line.append(
        format(
            " checked=%d late=%d unchecked=%d in_doubt=%d mismatches=%d",
            report.checks().mapToLong(Checks::checked).sum(),
            report.checks().mapToLong(Checks::late).sum(),
            report.unchecked(),
            report.checks().mapToLong(Checks::inDoubt).sum(),
            report.mismatches()));
    return line.toString();
  }
}
