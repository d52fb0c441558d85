package dev.forkline.cli.local;

import dev.forkline.coordinator.Founding;
import dev.forkline.transport.config.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what a local cluster is made of. Null means that one was not given. */
final class LocalClusterOptions {
  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Default: 3. A larger number grows an existing cluster.")
  @Nullable Integer coordinators;

  @Option(
      names = "--workers",
      paramLabel = "M",
      description = "Default: 2. A larger number grows an existing cluster.")
  @Nullable Integer workers;

  @Option(
      names = "--workers-per-process",
      paramLabel = "K",
      description = "Saves memory when there are hundreds of workers. Default: 1.")
  int workersPerProcess = 1;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The first API port. Each coordinator takes three ports. Default: 7400.")
  @Nullable Integer port;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "For a new cluster. Default: ${DEFAULT-VALUE}.")
  int shards = Founding.DEFAULT_SHARDS;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Of each shard of a new cluster: 1, 3 or 5. Default: 3.")
  int replicas = Founding.DEFAULT_REPLICAS;

  /** Refuses bad numbers before anything is written. */
  void check() {
    within("--coordinators", coordinators, 1, 100);
    within("--workers", workers, 0, 10_000);
    within("--workers-per-process", workersPerProcess, 1, 1_000);
    within("--port", port, 1, 65_536 - 3 * (coordinators == null ? 3 : coordinators));
    within("--shards", shards, 1, NodeConfig.MAX_SHARDS);
    if (replicas != 1 && replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("--replicas must be 1, 3 or 5.");
    }
  }

  private static void within(String option, @Nullable Integer value, int least, int most) {
    if (value != null && (value < least || value > most)) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d.".formatted(option, least, most));
    }
  }
}
