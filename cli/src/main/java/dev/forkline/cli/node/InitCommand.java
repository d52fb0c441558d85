package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.coordinator.Founding;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Founds a cluster of one coordinator, which the others then join. */
@Command(
    name = "init",
    description = {
      "Found a new cluster, in the data directory of its first coordinator.",
      "Run it once, on one machine. Then start every node: the others join by themselves.",
      "Never put it in a start script, or a wiped node would found a second cluster."
    })
public final class InitCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "The first coordinator's config file.")
  Path file;

  @Mixin Terminal terminal;

  /** Founds a cluster in the data directory of each of these coordinators. */
  public static Founding found(List<NodeConfig> coordinators) throws IOException {
    if (!(coordinators.getFirst().duties() instanceof NodeConfig.Coordinator first)) {
      throw new IllegalArgumentException("A worker cannot found a cluster. Name a coordinator.");
    }
    var founding =
        new Founding(
            UUID.randomUUID().toString(),
            coordinators.stream().map(Contact::of).toList(),
            first.shards() == 0 ? Founding.DEFAULT_SHARDS : first.shards(),
            first.replicas() == 0 ? Founding.DEFAULT_REPLICAS : first.replicas());
    for (NodeConfig coordinator : coordinators) {
      Coordinator.found(coordinator, founding);
    }
    return founding;
  }

  @Override
  public Integer call() throws IOException {
    Founding founding = found(List.of(NodeConfig.read(file)));
    terminal.line(
        "Founded cluster %s with %d shards. Now run `forkline node CONFIG` on every machine."
            .formatted(founding.clusterId(), founding.shards()));
    return Exit.OK;
  }
}
