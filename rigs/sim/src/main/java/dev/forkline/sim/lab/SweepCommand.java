package dev.forkline.sim.lab;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code forkline lab sweep}. */
@Command(
    name = "sweep",
    mixinStandardHelpOptions = true,
    description = {
      "Run many small servers from a cold start, each with guesses and in parallel mode.",
      "Prints CSV, with waits as multiples of parallel's, and then a summary."
    })
final class SweepCommand implements Runnable {
  @Spec CommandSpec spec;

  @Option(names = "--runs", description = "Default: ${DEFAULT-VALUE}.")
  int runs = 500;

  @Option(names = "--seed", description = "That of the first run. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Option(names = "--set", description = "Fixes a field of every workload: server.load=0.5.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--coordinators", description = "Default: ${DEFAULT-VALUE}.")
  int coordinators = 3;

  @Option(names = "--declared", description = "Also runs each with the server's limit declared.")
  boolean declared;

  @Override
  public void run() {
    if (runs < 1 || coordinators < 1) {
      throw new ParameterException(
          spec.commandLine(), "--runs and --coordinators must be more than 0.");
    }
    try {
      Scenario.of(seed, overrides).workload();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    PrintWriter out = spec.commandLine().getOut();
    out.println(Comparison.COLUMNS + (declared ? ",saved_if_declared" : ""));
    var results = new ArrayList<CompletableFuture<Comparison>>();
    try (var threads = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (int i = 0; i < runs; i++) {
        Scenario scenario = Scenario.of(seed + i, overrides);
        results.add(
            CompletableFuture.supplyAsync(
                () -> Comparison.of(scenario, coordinators, declared), threads));
      }
      results.forEach(result -> out.println(result.join().row()));
    }
    out.println(summary(results.stream().map(CompletableFuture::join).toList()));
  }

  private String summary(List<Comparison> all) {
    String text =
        String.format(
            Locale.ROOT,
            "RESULT runs=%d p50_over_1.05=%d worst_p50=%.2f p99_over_1.3=%d worst_p99=%.2f"
                + " more_failures=%d more_doubts=%d doubts=%.0f parallel_doubts=%.0f saved=%.3f",
            runs,
            count(all, it -> it.p50() > 1.05),
            all.stream().mapToDouble(Comparison::p50).max().orElseThrow(),
            count(all, it -> it.p99() > 1.3),
            all.stream().mapToDouble(Comparison::p99).max().orElseThrow(),
            count(all, it -> it.guessing().failed() > it.parallel().failed()),
            count(all, it -> it.guessing().doubts() > it.parallel().doubts()),
            sum(all, it -> it.guessing().doubts()),
            sum(all, it -> it.parallel().doubts()),
            sum(all, Comparison::saved) / runs);
    double possible = sum(all, Comparison::savedIfDeclared) / runs;
    return text + (declared ? String.format(Locale.ROOT, " saved_if_declared=%.3f", possible) : "");
  }

  private static long count(List<Comparison> all, Predicate<Comparison> test) {
    return all.stream().filter(test).count();
  }

  private static double sum(List<Comparison> all, ToDoubleFunction<Comparison> of) {
    return all.stream().mapToDouble(of).sum();
  }
}
