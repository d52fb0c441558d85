package dev.forkline.bench;

import dev.forkline.bench.audit.DigestedOutputs;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.machine.WatchCommand;
import dev.forkline.bench.neighbour.NeighbourCommand;
import dev.forkline.bench.neighbour.TenantsCommand;
import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.report.ReportText;
import dev.forkline.bench.report.Trace;
import dev.forkline.bench.run.Benchmark;
import dev.forkline.bench.run.Plan;
import dev.forkline.bench.tools.RelayCommand;
import dev.forkline.bench.tools.ToolsCommand;
import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code forkline bench}. Exits with 1 unless every check passed, or 2 if it could not run. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      ToolsCommand.class,
      RelayCommand.class,
      WatchCommand.class,
      SumCommand.class,
      NeighbourCommand.class,
      TenantsCommand.class
    },
    description = "Run a workload on simulated tools, check every workflow, and report the waits.")
public final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME|FILE",
      description = "A built-in workload, such as chain, incident or small, or a file.")
  @Nullable String workload;

  @Mixin WorkloadOptions changes = new WorkloadOptions();

  @Option(
      names = "--seed",
      description = "Decides arrivals, answers and latencies. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(
      names = "--time-scale",
      paramLabel = "FRACTION",
      description = "Shrinks every time: 0.25 runs the same workflows four times as fast.")
  double timeScale = 1;

  @Option(
      names = "--together",
      description = "Run the modes at the same time, in separate namespaces.")
  boolean together;

  @Option(
      names = "--guessing",
      paramLabel = "JSON",
      description = "Guessing settings, such as {\"budget\": 0.3}.")
  @Nullable String guessing;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report here.")
  @Nullable Path json;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "Write a line of JSON here for each workflow, with its calls.")
  @Nullable Path traceFile;

  @Option(
      names = "--prefix",
      description = "Start of the workflow ids; give each load generator its own.")
  String prefix = "w";

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description =
          "A workflow that takes longer is late, which fails the run. Default: ${DEFAULT-VALUE}.")
  int patienceSeconds = 600;

  @Option(
      names = "--settle",
      description =
          "Give each write tool a check. A write that arrived must then not stay in doubt.")
  boolean settle;

  @Option(
      names = "--kill-worker",
      split = ",",
      paramLabel = "SECONDS",
      description = "At each of these times, kill the busiest worker process of its own cluster.")
  List<Double> kills = new ArrayList<>();

  @Option(
      names = "--recheck",
      paramLabel = "SECONDS",
      description =
          "Also read each workflow midway, and so long after its end. No step may change.")
  double recheckSeconds;

  @Option(
      names = "--one-namespace",
      description = "Put every tool server's tools and runbooks in the same namespace.")
  boolean oneNamespace;

  @Option(
      names = "--digests",
      description = "Check outputs by their digests, and read only one workflow in 100 whole.")
  boolean digests;

  @Mixin SiteOptions where = new SiteOptions();

  @Override
  public Integer call() {
    try {
      return run(plan());
    } catch (IOException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("forkline bench: " + e.getMessage());
      return 2;
    }
  }

  private Plan plan() throws IOException {
    if (workload == null) {
      throw new IllegalArgumentException(
          "name a file, or one of " + String.join(", ", WorkloadFiles.BUILT_IN));
    }
    if (!(timeScale > 0)) {
      throw new IllegalArgumentException("--time-scale must be more than 0");
    }
    if (!prefix.matches("[A-Za-z0-9]{1,16}")) {
      throw new IllegalArgumentException("--prefix takes 1 to 16 letters and digits");
    }
    var loaded = WorkloadFiles.load(workload, changes.overrides());
    if (digests && (recheckSeconds > 0 || !DigestedOutputs.suit(loaded))) {
      throw new IllegalArgumentException(
          "--digests cannot go with --recheck, or a workload with changes, bursts, envelopes or for_each");
    }
    var settings = guessing == null ? null : Documents.JSON.readValue(guessing, Map.class);
    return new Plan(
        loaded,
        SerialLoad.of(loaded),
        seed,
        timeScale,
        prefix,
        settings,
        patienceSeconds,
        settle,
        kills,
        recheckSeconds,
        oneNamespace,
        digests);
  }

  private int run(Plan plan) throws IOException {
    var site = where.site(plan);
    if (!kills.isEmpty() && (site.cluster() != null || kills.size() >= where.workers)) {
      throw new IllegalArgumentException(
          "--kill-worker needs a cluster of its own, with a worker to spare");
    }
    if (json != null) {
      // Better to fail now than after a run of many minutes.
      Files.createDirectories(json.toAbsolutePath().getParent());
    }
    try (var http = new Http(where.authority);
        var trace = traceFile == null ? null : new Trace(traceFile, timeScale)) {
      var benchmark =
          new Benchmark(
              http, plan, site, spec.commandLine().getErr(), trace == null ? (_, _) -> {} : trace);
      var report = benchmark.run(together, changes.overrides());
      spec.commandLine().getOut().println(ReportText.of(report));
      if (json != null) {
        Documents.JSON.writerWithDefaultPrettyPrinter().writeValue(json.toFile(), report);
      }
      return report.passed() ? 0 : 1;
    }
  }
}
