package dev.forkline.sim.lab;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.core.state.Mode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code forkline lab}. */
@Command(
    name = "lab",
    subcommands = SweepCommand.class,
    description = {
      "Run benchmark workloads in virtual time, to compare ways of guessing.",
      "Prints CSV: how many times shorter than serial the wait is, and the calls that took."
    })
public final class LabCommand implements Runnable {
  @Spec CommandSpec spec;

  @Parameters(arity = "0..*", paramLabel = "WORKLOAD", description = "A built-in name, or a file.")
  List<String> workloads = List.of();

  @Option(names = "--set", description = "Overrides a field of the workload: top_odds=0.5.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--share", description = "The share of peak load. Default: the workload's rate.")
  @Nullable Double share;

  @Option(names = "--parallel", description = "Runs the parallel mode, with no guesses.")
  boolean parallel;

  @Option(names = "--budget", description = "Wasted calls allowed for each confirmed call.")
  @Nullable Double budget;

  @Option(names = "--unlimited", description = "Starts every first guess, whatever its odds.")
  boolean unlimited;

  @Option(names = "--width", description = "Guesses for each output. Default: ${DEFAULT-VALUE}.")
  int width = Tactics.ALL.width();

  @Option(names = "--no-hedges", description = "Never makes a second attempt at a slow read.")
  boolean noHedges;

  @Option(names = "--no-delays", description = "Starts each call as soon as it is worth making.")
  boolean noDelays;

  @Option(names = "--coordinators", description = "Default: ${DEFAULT-VALUE}.")
  int coordinators = 1;

  @Option(names = "--no-gossip", description = "Each coordinator learns from its own share alone.")
  boolean noGossip;

  @Option(names = "--every", description = "Prints a row for each so many seconds of arrivals.")
  int everySeconds = Integer.MAX_VALUE;

  @Override
  public void run() {
    if ((share != null && share <= 0) || width < 1 || coordinators < 1 || everySeconds < 1) {
      throw new ParameterException(
          spec.commandLine(), "--share, --width, --coordinators and --every must be more than 0.");
    }
    if (workloads.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Name a workload, or sweep.");
    }
    List<Setup> setups = workloads.stream().map(this::setup).toList();
    spec.commandLine()
        .getOut()
        .println(
            "workload,from_s,workflows,p50,p99,ceiling_p50,calls,queued_s,refused,guessed,"
                + "mean,tool_time,hedges,p50_s,p99_s,bursts_p50_s,bursts_p99_s,high_p50_s,high_p99_s,refused_guesses");
    setups.forEach(this::report);
  }

  private Setup setup(String name) {
    Workload workload;
    try {
      workload = WorkloadFiles.load(name, overrides);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    SerialLoad load = SerialLoad.of(workload);
    return new Setup(
        workload,
        seed,
        share != null && workload.server() == null ? share * load.peakRate() : load.rate(workload),
        parallel ? Mode.PARALLEL : Mode.SPECULATIVE,
        new Guessing(true, budget, unlimited),
        new Tactics(width, !noHedges, !noDelays),
        coordinators,
        !noGossip);
  }

  private void report(Setup setup) {
    double warmup = setup.workload().warmup();
    var congestion = new Congestion();
    Map<Long, List<Sample>> windows =
        Lab.run(setup, congestion).stream()
            .collect(
                groupingBy(
                    sample -> ((long) (sample.arrival() - warmup) / everySeconds) * everySeconds,
                    TreeMap::new,
                    toList()));
    windows.forEach(
        (from, samples) ->
            print(
                setup.workload(),
                from,
                samples,
                congestion.during((long) warmup + from, everySeconds)));
    if (congestion.failed + congestion.doubts > 0) {
      spec.commandLine()
          .getErr()
          .printf(
              "Left out: %d workflows that failed, and %d in doubt.%n",
              congestion.failed, congestion.doubts);
    }
  }

  private void print(Workload workload, long from, List<Sample> samples, Congestion.Count met) {
    Figures figures = Figures.of(samples);
    var out = spec.commandLine().getOut();
    out.printf(
        Locale.ROOT,
        "%s,%d,%d,%.3f,%.3f,%.3f,%.3f,%d,%d,%d,%.3f,%.3f,%.4f,%s,%s,%s,%d%n",
        workload.name(),
        from,
        figures.workflows(),
        figures.p50(),
        figures.p99(),
        figures.ceiling(),
        figures.calls(),
        met.queuedMillis / 1_000,
        met.refused,
        met.guessed,
        figures.mean(),
        figures.toolTime(),
        figures.hedges(),
        waits(samples, _ -> true),
        waits(samples, sample -> workload.nearBurst(sample.arrival())),
        waits(samples, Sample::high),
        met.refusedGuesses);
    out.flush();
  }

  /** Two columns: the median and the 99th percentile of some of the waits, if there are any. */
  private static String waits(List<Sample> samples, Predicate<Sample> which) {
    List<Sample> some = samples.stream().filter(which).toList();
    return some.isEmpty()
        ? ","
        : String.format(
            Locale.ROOT,
            "%.2f,%.2f",
            Figures.quantile(some, Sample::waited, 0.5),
            Figures.quantile(some, Sample::waited, 0.99));
  }
}
