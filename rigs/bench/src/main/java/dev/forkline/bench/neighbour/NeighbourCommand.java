package dev.forkline.bench.neighbour;

import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.run.Cleanup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code forkline bench neighbour}. Exits with 1 if a goal is missed, or 2 if it could not run. */
@Command(
    name = "neighbour",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Run heavy loads beside a quiet namespace, each on a fresh cluster.")
public final class NeighbourCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "LOAD",
      description =
          "Any of waiting, big-reads, too-wide, wide-reads, wide-writes, slow-readers,"
              + " expressions, shared-doubt and overload. Default: all.")
  List<String> loads = new ArrayList<>();

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Makes each load N times as large. Above 1, heavy work may be refused.")
  int scale = 1;

  @Option(
      names = "--memory",
      paramLabel = "MiB",
      description =
          "A node that holds more is killed. A coordinator's heap gets half."
              + " Default: ${DEFAULT-VALUE}.")
  long memoryMib = 4096;

  @Option(
      names = "--capacity",
      paramLabel = "RATE",
      description =
          "For overload: the workflows a second that the cluster carries. Default: found.")
  double capacity;

  @Option(
      names = "--calm",
      paramLabel = "SECONDS",
      description =
          "For how long the neighbour is timed alone, once warm. Default: ${DEFAULT-VALUE}.")
  double calmSeconds = 10;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long the heavy work may take. Default: 300 times the scale.")
  double patienceSeconds;

  @Mixin Testbed testbed = new Testbed();

  @Override
  public Integer call() {
    try {
      return run() ? 0 : 1;
    } catch (IOException | IllegalArgumentException e) {
      spec.commandLine().getErr().println("forkline bench neighbour: " + e.getMessage());
      return 2;
    }
  }

  private boolean run() throws IOException {
    if (scale < 1 || scale > 100 || memoryMib < 512) {
      throw new IllegalArgumentException("--scale takes 1 to 100, and --memory at least 512");
    }
    if (!(calmSeconds > 0 && patienceSeconds >= 0 && capacity >= 0)) {
      throw new IllegalArgumentException("--calm, --patience and --capacity must be more than 0");
    }
    var names = loads.isEmpty() ? Loads.NAMES : loads;
    var work = names.stream().map(name -> Loads.named(name, scale, capacity)).toList();
    var all = new ArrayList<Findings>();
    for (int i = 0; i < names.size(); i++) {
      all.add(run(names.get(i), work.get(i)));
      spec.commandLine().getOut().println(all.getLast().text());
      testbed.report(all);
    }
    return all.stream().allMatch(Findings::passed);
  }

  private Findings run(String name, HeavyLoad load) throws IOException {
    try (var cleanup = new Cleanup()) {
      var local = cleanup.start(testbed::newCluster);
      spec.commandLine().getErr().println("Running " + name + " on a cluster in " + local.dir());
      // The workers come second, so that they keep the heap that they have by default.
      local.up(Testbed.COORDINATORS, 0, testbed.port, "-Xmx" + memoryMib / 2 + "m");
      Cluster cluster = local.up(Testbed.COORDINATORS, testbed.workers, testbed.port);
      var cap = new MemoryCap(cluster, memoryMib << 20);
      double patience = patienceSeconds > 0 ? patienceSeconds : 300 * scale;
      return new Ordeal(cluster, cap, new LogMeter(local.dir().resolve("c0")))
          .run(name, load, new Ordeal.Settings(scale, calmSeconds, patience));
    }
  }
}
