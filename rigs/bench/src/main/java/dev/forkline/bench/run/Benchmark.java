package dev.forkline.bench.run;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.LocalCluster;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.report.ModeReport;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.report.Report;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.tools.ToolProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A whole run: every mode of a plan, one after another or together. */
public final class Benchmark {
  private static final int PROGRESS_SECONDS = 15;

  private final Http http;
  private final Plan plan;
  private final Site site;
  private final PrintWriter log;
  private final BiConsumer<String, Outcome> observer;
  private final String name;
  private final List<ModeReport> reports = new ArrayList<>();
  private Report.@Nullable Probes probes;
  private String clusterDescription = "";
  private double nextProgress;

  public Benchmark(
      Http http, Plan plan, Site site, PrintWriter log, BiConsumer<String, Outcome> observer) {
    this.observer = observer;
    this.http = http;
    this.plan = plan;
    this.site = site;
    this.log = log;
    name =
        site.namespace() != null
            ? site.namespace()
            : "bench-" + UUID.randomUUID().toString().substring(0, 8);
  }

  public Report run(boolean together, Map<String, String> overrides) throws IOException {
    // In this order, so that the report compares the fastest mode with the others.
    var modes =
        List.of("serial", "parallel", "speculative").stream()
            .filter(plan.workload().modes()::contains)
            .toList();
    for (var round : together ? List.of(modes) : modes.stream().map(List::of).toList()) {
      try (var cleanup = new Cleanup()) {
        if (site.cluster() != null) {
          runRound(round, site.cluster(), cleanup);
        } else {
          runOnFreshCluster(round, cleanup);
        }
      }
    }
    return new Report(settings(together && modes.size() > 1, overrides), reports, probes);
  }

  // Each round gets its own, so that no mode inherits another's heap or history.
  private void runOnFreshCluster(List<String> modes, Cleanup cleanup) throws IOException {
    var own = site.own();
    var local =
        cleanup.start(
            () ->
                own.launcher() == null
                    ? new LocalCluster(own.scratch())
                    : new LocalCluster(own.scratch(), own.launcher()));
    log.println("Starting a cluster in " + local.dir());
    runRound(modes, local.up(own.coordinators(), own.workers(), own.port()), cleanup);
    if (reports.stream().anyMatch(report -> !report.checks().passed())) {
      local.keepFiles();
      log.println("The cluster's logs and data stay in " + local.dir());
    }
  }

  private void runRound(List<String> modes, Cluster cluster, Cleanup cleanup) throws IOException {
    clusterDescription = cluster.describe();
    var rig = new Rig(http, cluster, plan, site.relays());
    var trials = new ArrayList<Trial>();
    for (var mode : modes) {
      var servers = toolServers(cleanup);
      if (plan.workload().probes() != null && probes == null) {
        log.println("Measuring the idle gap, and memory for each held workflow");
        probes = new Prober(rig, name + "-" + plan.prefix(), servers).run(plan.workload().probes());
      }
      log.println("Defining the tools and runbooks for the " + mode + " run");
      var setup = plan.setup(servers.size(), false);
      trials.add(
          rig.prepare(
              mode, name + "-" + mode, servers, setup, outcome -> observer.accept(mode, outcome)));
    }
    awaitStart();
    nextProgress = 0;
    var kills = new PriorityQueue<>(plan.workerKills());
    reports.addAll(
        new Round(rig, trials)
            .run(
                progress -> {
                  show(modes, progress);
                  if (!kills.isEmpty() && progress.seconds() >= kills.element()) {
                    log.printf(
                        "At %.0f s: killed the worker process %d%n",
                        kills.remove(), cluster.killBusiestWorker());
                  }
                }));
    // Other generators may still be using the tools of a shared namespace.
    if (site.namespace() == null) {
      for (var trial : trials) {
        trial.stopTools();
      }
    }
  }

  private void awaitStart() throws IOException {
    if (site.startAt() > 0 && Micros.now() > Micros.of((double) site.startAt())) {
      throw new IOException("--start-at had passed before the run was ready. Give a later time.");
    }
    Micros.sleepUntil(Micros.of((double) site.startAt()));
  }

  private List<String> toolServers(Cleanup cleanup) throws IOException {
    var servers = new ArrayList<>(site.toolServers());
    while (servers.size() < toolServerCount()) {
      servers.add(cleanup.start(() -> ToolProcess.start(true)).url());
    }
    return servers;
  }

  private int toolServerCount() {
    return site.toolServers().isEmpty() ? site.toolProcesses() : site.toolServers().size();
  }

  private void show(List<String> modes, Round.Progress progress) {
    if (progress.seconds() >= nextProgress) {
      nextProgress += PROGRESS_SECONDS / plan.timeScale();
      log.printf(
          "%s: %.0f of %.0f s, %d live, %d checked, %d mismatches%n",
          String.join("+", modes),
          progress.seconds(),
          plan.workload().end(),
          progress.live(),
          progress.checked(),
          progress.mismatches());
    }
  }

  private Report.Settings settings(boolean together, Map<String, String> overrides) {
    var workload = plan.workload();
    int lanes = plan.lanes(toolServerCount());
    return new Report.Settings(
        workload.name(),
        overrides,
        plan.guessing(),
        plan.seed(),
        plan.timeScale(),
        plan.rate(),
        plan.rate() / plan.load().peakRate(),
        workload.warmup(),
        workload.end() - workload.warmup(),
        workload.learning() != null,
        together,
        clusterDescription,
        plan.oneNamespace() ? 1 : lanes,
        plan.slots(lanes),
        plan.declaresLimits());
  }
}
