package dev.forkline.bench.demo;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.report.ModeReport;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.report.Report;
import dev.forkline.bench.run.Plan;
import dev.forkline.bench.run.Rig;
import dev.forkline.bench.run.Round;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A small run of the incident workload, told as a story. */
public final class Demo {
  /** Few services, so that a short lesson covers them; and no lost writes to explain. */
  private static final Map<String, String> SMALL =
      Map.of(
          "services", "3",
          "rate", "4",
          "warmup", "72",
          "measure", "36",
          "drift", "0",
          "tools.page.loses", "0",
          "tools.scale.loses", "0");

  private static final int PATIENCE_SECONDS = 60;
  private static final int PROGRESS_SECONDS = 8;

  private final PrintWriter out;
  private final Workload workload = WorkloadFiles.load("incident", SMALL);
  private final Plan plan;
  private double nextProgress = PROGRESS_SECONDS;

  public Demo(PrintWriter out, double timeScale) {
    this.out = out;
    plan =
        new Plan(
            workload,
            SerialLoad.of(workload),
            1,
            timeScale,
            "demo",
            null,
            PATIENCE_SECONDS,
            false,
            List.of(),
            0,
            false,
            false);
  }

  /** Whether every workflow passed its audit. */
  public boolean run(Cluster cluster, String toolServer) throws IOException {
    Queue<Outcome> guessed = new ConcurrentLinkedQueue<>();
    List<ModeReport> reports;
    try (var http = new Http(null)) {
      var rig = new Rig(http, cluster, plan);
      var servers = List.of(toolServer);
      var setup = plan.setup(1, true);
      var serial = rig.prepare("serial", "step-by-step", servers, setup, _ -> {});
      var speculative = rig.prepare("speculative", "default", servers, setup, guessed::add);
      out.printf(
          "%nEach alert runs one of %d incident runbooks twice: step by step, and with guessing.%n"
              + "The predictor starts empty. Tools take %s times as long as in the benchmarks.%n%n",
          workload.runbooks().size(), plan.timeScale());
      reports = new Round(rig, List.of(serial, speculative)).run(this::show);
    }
    showTimeline(guessed);
    showWaits(reports.getFirst(), reports.getLast());
    return showChecks(reports);
  }

  private void show(Round.Progress progress) {
    if (progress.seconds() >= nextProgress) {
      nextProgress += PROGRESS_SECONDS;
      var phase =
          progress.seconds() < workload.warmup()
              ? "learning"
              : progress.seconds() < workload.end() ? "measuring" : "finishing";
      out.printf(
          "  %3.0f s  %-9s  %3d workflows running, %3d done and checked%n",
          progress.seconds() * plan.timeScale(), phase, progress.live(), progress.checked());
    }
  }

  /** Shows the median of the workflows that have both kinds of guess, not the luckiest. */
  private void showTimeline(Queue<Outcome> outcomes) {
    var measured =
        outcomes.stream()
            .filter(each -> each.arrival().seconds() >= workload.warmup() && !each.doubted())
            .map(each -> new Timeline(each, plan.timeScale()))
            .sorted(Comparator.comparingDouble(Timeline::gain))
            .toList();
    var telling = measured.stream().filter(Timeline::hasRightAndWrongGuesses).toList();
    var candidates = telling.isEmpty() ? measured : telling;
    if (!candidates.isEmpty()) {
      out.printf("%n%s", candidates.get(candidates.size() / 2).draw());
    }
  }

  private void showWaits(ModeReport serial, ModeReport speculative) {
    var ratio = Report.Ratio.of(speculative.measured(), serial.measured());
    out.printf("%nThe median wait of %d alerts:%n", speculative.measured().workflows());
    out.printf("  step by step   %5.1f s%n", serial.measured().waits().p50());
    out.printf(
        "  with guessing  %5.1f s   %.1f times as fast, for %.2f times the tool calls%n",
        speculative.measured().waits().p50(), ratio.p50(), ratio.calls());
  }

  private boolean showChecks(List<ModeReport> reports) {
    reports.stream().flatMap(each -> each.checks().lines()).forEach(out::println);
    boolean passed = reports.stream().allMatch(each -> each.checks().passed());
    if (passed) {
      out.printf(
          "All %d workflows committed what a serial run would, and no write was made twice.%n",
          reports.stream().mapToLong(each -> each.checks().checked()).sum());
    }
    return passed;
  }
}
