package dev.forkline.bench;

import dev.forkline.bench.report.Slice;
import dev.forkline.bench.report.Total;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code forkline bench sum}. Exits as {@code bench} does. */
@Command(
    name = "sum",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Add up the --json reports of load generators that had the same --start-at.")
final class SumCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One report of each generator.")
  List<Path> reports = new ArrayList<>();

  @Option(
      names = "--against",
      paramLabel = "FILE",
      description = "The report of a light load, to compare the waits with.")
  @Nullable Path usual;

  @Option(names = "--window", paramLabel = "SECONDS", description = "The arrivals in each row.")
  int seconds = 10;

  @Option(
      names = "--machines",
      arity = "1..*",
      paramLabel = "FILE",
      description = "What `bench watch` wrote on each machine, to show where their time went.")
  List<Path> machines = new ArrayList<>();

  @Override
  public Integer call() {
    try {
      if (seconds <= 0 || seconds % Slice.SECONDS != 0) {
        throw new IllegalArgumentException("--window must be a multiple of " + Slice.SECONDS);
      }
      var total = new Total(reports);
      if (!machines.isEmpty()) {
        spec.commandLine().getOut().println(total.machines(machines));
      }
      spec.commandLine()
          .getOut()
          .println(total.text(seconds, usual == null ? null : new Total(List.of(usual))));
      return total.passed() ? 0 : 1;
    } catch (IOException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("forkline bench sum: " + e.getMessage());
      return 2;
    }
  }
}
