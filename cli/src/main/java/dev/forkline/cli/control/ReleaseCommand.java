package dev.forkline.cli.control;

import dev.forkline.client.Cluster;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "release", description = "Lift a hold, and list those that remain.")
public final class ReleaseCommand extends ControlCommand {
  @Parameters(arity = "1..2", paramLabel = "LEVEL", description = LEVELS)
  List<String> level;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    return showHolds(cluster.send(control("hold", level).delete()));
  }
}
