package dev.forkline.cli.control;

import dev.forkline.client.Cluster;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "hold",
    description = {
      "Hold writes until they are released. With no level, list the holds.",
      "Reads go on, and each workflow waits at its next write."
    },
    footer = "%nExample: forkline hold tool page --reason \"paging the wrong team\"")
public final class HoldCommand extends ControlCommand {
  @Parameters(arity = "0..2", paramLabel = "LEVEL", description = LEVELS)
  List<String> level = List.of();

  @Option(names = "--reason", paramLabel = "TEXT", description = "Shown with the hold.")
  @Nullable String reason;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    if (level.isEmpty() && reason == null) {
      return showHolds(listControls(cluster));
    }
    return showHolds(
        cluster.send(
            control("hold", level)
                .put(reason == null ? object() : object().put("reason", reason))));
  }
}
