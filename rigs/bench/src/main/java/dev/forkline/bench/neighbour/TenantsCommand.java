package dev.forkline.bench.neighbour;

import dev.forkline.bench.run.Cleanup;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code forkline bench tenants}. Exits with 1 if a goal is missed, or 2 if it could not run. */
@Command(
    name = "tenants",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Compare what a cluster costs with one namespace and with many.")
public final class TenantsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--namespaces",
      paramLabel = "N",
      description =
          "Each has 10 tools, 10 runbooks, a token and a route. Default: ${DEFAULT-VALUE}.")
  int namespaces = 10_000;

  @Option(names = "--rate", description = "Workflows a second. Default: ${DEFAULT-VALUE}.")
  double rate = 100;

  @Option(
      names = "--seconds",
      description = "Of warm-up, and then of measured traffic. Default: ${DEFAULT-VALUE}.")
  double seconds = 120;

  @Option(names = "--seed", description = "Decides the traffic. Default: ${DEFAULT-VALUE}.")
  long seed = 1;

  @Mixin Testbed testbed = new Testbed();

  @Override
  public Integer call() {
    try {
      if (namespaces < 1 || !(rate > 0) || !(seconds > 0)) {
        throw new IllegalArgumentException(
            "--namespaces, --rate and --seconds must be more than 0");
      }
      var comparison = new Upkeep.Comparison(run(1), run(namespaces));
      spec.commandLine().getOut().println(comparison.text());
      testbed.report(List.of(comparison.one(), comparison.many()));
      return comparison.goals().stream().allMatch(Goal::met) ? 0 : 1;
    } catch (IOException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("forkline bench tenants: " + e.getMessage());
      return 2;
    }
  }

  private Upkeep run(int count) throws IOException {
    try (var cleanup = new Cleanup()) {
      var local = cleanup.start(testbed::newCluster);
      var log = spec.commandLine().getErr();
      return new UpkeepRun(local, testbed, log).run(count, new Crowd.Traffic(rate, seconds, seed));
    }
  }
}
