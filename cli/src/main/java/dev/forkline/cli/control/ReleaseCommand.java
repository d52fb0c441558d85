package dev.forkline.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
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
    JsonNode remaining = cluster.send(control("hold", level).delete());
    // The answer tells of one namespace only, and "No writes are held" must be true of all.
    return showHolds(
        remaining.path("holds").isEmpty() && !json ? listControls(cluster) : remaining);
  }
}
