package dev.forkline.sim.lab;

import static java.util.Objects.requireNonNull;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.workload.ServerSpec;
import dev.forkline.bench.workload.Workload;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.core.state.Mode;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One scenario of the sweep, run with guesses and without.
 *
 * @param declared with guesses and a declared limit, if that was asked for
 */
record Comparison(Scenario scenario, Result parallel, Result guessing, @Nullable Result declared) {
  static final String COLUMNS =
      "seed,base,full,slots,load,shrinks,namespaces,own_paths,gateway,arrivals,median,sigma,"
          + "parallel_p50_s,parallel_p99_s,p50,p99,parallel_failed,failed,parallel_doubts,doubts,saved";

  /** Waits are in seconds, and leave out the workflows that failed or are in doubt. */
  record Result(double p50, double p99, double mean, int failed, int doubts) {}

  static Comparison of(Scenario scenario, int coordinators, boolean alsoDeclared) {
    return new Comparison(
        scenario,
        run(scenario, Mode.PARALLEL, coordinators),
        run(scenario, Mode.SPECULATIVE, coordinators),
        alsoDeclared ? run(scenario.declared(), Mode.SPECULATIVE, coordinators) : null);
  }

  private static Result run(Scenario scenario, Mode mode, int coordinators) {
    Workload workload = scenario.workload();
    double rate = SerialLoad.of(workload).rate(workload);
    var met = new Congestion();
    var samples =
        Lab.run(
            new Setup(
                workload,
                scenario.seed(),
                rate,
                mode,
                Guessing.DEFAULT,
                Tactics.ALL,
                coordinators,
                true),
            met);
    return new Result(
        Figures.quantile(samples, Sample::waited, 0.5),
        Figures.quantile(samples, Sample::waited, 0.99),
        samples.stream().mapToDouble(Sample::waited).average().orElseThrow(),
        met.failed,
        met.doubts);
  }

  /** The median wait, as a multiple of {@code parallel}'s. */
  double p50() {
    return guessing.p50 / parallel.p50;
  }

  double p99() {
    return guessing.p99 / parallel.p99;
  }

  /** The share of the mean wait that guessing saves. */
  double saved() {
    return 1 - guessing.mean / parallel.mean;
  }

  double savedIfDeclared() {
    return declared == null ? Double.NaN : 1 - declared.mean / parallel.mean;
  }

  String row() {
    Workload workload = scenario.workload();
    ServerSpec server = requireNonNull(workload.server());
    var bursts = workload.bursts();
    String calm = workload.pace().even() ? "even" : "random";
    return String.format(
        Locale.ROOT,
        "%d,%s,%s,%d,%.2f,%b,%d,%b,%b,%s,%s,%s,%.2f,%.2f,%.3f,%.3f,%d,%d,%d,%d,%.3f%s",
        scenario.seed(),
        scenario.base(),
        server.full().name().toLowerCase(Locale.ROOT),
        server.slots(),
        server.load(),
        server.shrinks() != null,
        server.namespaces(),
        server.ownPaths(),
        server.tools().size() < workload.tools().size(),
        bursts == null ? calm : "burst-at-" + (int) bursts.at(),
        workload.tool("logs").median(),
        workload.tool("logs").sigma(),
        parallel.p50,
        parallel.p99,
        p50(),
        p99(),
        parallel.failed,
        guessing.failed,
        parallel.doubts,
        guessing.doubts,
        saved(),
        declared == null ? "" : String.format(Locale.ROOT, ",%.3f", savedIfDeclared()));
  }
}
