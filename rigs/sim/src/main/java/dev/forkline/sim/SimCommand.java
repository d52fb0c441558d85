package dev.forkline.sim;

import dev.forkline.sim.world.Race;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code forkline sim}. */
@Command(
    name = "sim",
    description =
        "Run the leader, planner, guard and workers under simulated faults, and check every promise.",
    footer = "%nExits 1 if a promise is broken, or if some race is never reached.")
public final class SimCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run. Default: ${DEFAULT-VALUE}.")
  long seeds = 5_000;

  @Option(
      names = "--from",
      paramLabel = "SEED",
      description = "The first seed. Default: ${DEFAULT-VALUE}.")
  long from;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop once this many seeds have failed. Default: ${DEFAULT-VALUE}.")
  int maxFailures = 10;

  @Option(names = "--replay", paramLabel = "SEED", description = "Print one seed's trace instead.")
  @Nullable Long replay;

  @Override
  public Integer call() {
    if (seeds < 1
        || threads < 1
        || maxFailures < 1
        || from < 0
        || from > Long.MAX_VALUE / 2 - seeds) {
      throw new ParameterException(
          spec.commandLine(), "--seeds, --threads and --max-failures start at 1, and --from at 0.");
    }
    PrintWriter out = spec.commandLine().getOut();
    boolean kept = replay != null ? replay(replay, out) : campaign(out);
    out.flush();
    return kept ? 0 : 1;
  }

  private static boolean replay(long seed, PrintWriter out) {
    RuntimeException failure = Simulation.run(seed, out::println).failure();
    if (failure != null) {
      failure.printStackTrace(out);
    }
    return failure == null;
  }

  private boolean campaign(PrintWriter out) {
    long began = System.nanoTime();
    Campaign campaign = Campaign.run(from, seeds, threads, maxFailures);
    double seconds = (System.nanoTime() - began) / 1e9;
    out.printf("%9s  %s%n", "seeds", "race");
    for (Race race : Race.values()) {
      out.printf(Locale.ROOT, "%,9d  %s%n", campaign.count(race), race.story());
    }
    List<String> failures = campaign.failures();
    out.printf(
        Locale.ROOT,
        "%n%,d seeds from %d, %,d events, %.0f s: %d failed.%n",
        campaign.seeds(),
        from,
        campaign.events(),
        seconds,
        failures.size());
    failures.forEach(out::println);
    if (!failures.isEmpty()) {
      out.println("To see how, run: forkline sim --replay SEED");
    } else if (!campaign.unreached().isEmpty()) {
      out.println("Never reached: " + campaign.unreached() + ". Run more seeds.");
    }
    return failures.isEmpty() && campaign.unreached().isEmpty();
  }
}
