package dev.forkline.bench.machine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.report.Slice;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Documents;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code forkline bench watch}. */
@Command(
    name = "watch",
    mixinStandardHelpOptions = true,
    description =
        "Prints this Linux machine's counters every few seconds until stopped, for `bench sum"
            + " --machines`.")
public final class WatchCommand implements Callable<Integer> {
  @Override
  public Integer call() throws IOException {
    var counters = new Counters(Path.of("/proc"));
    long period = Micros.of(Slice.SECONDS);
    while (true) {
      System.out.println(new String(Documents.write(counters.read()), UTF_8));
      Micros.sleepUntil((Micros.now() / period + 1) * period); // All machines read together.
    }
  }
}
