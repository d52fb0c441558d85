package dev.forkline.cli.node;

import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.coordinator.Founding;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  @Override
  public Integer call() throws IOException {
    Founding founding = Founder.found(List.of(Founder.readLoneFounder(file)));
    terminal.line(
        "Founded cluster %s with %d shards.".formatted(founding.clusterId(), founding.shards()));
    terminal.line(Founder.NEXT);
    return Exit.OK;
  }
}
