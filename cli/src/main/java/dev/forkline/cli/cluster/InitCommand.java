package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.node.Founder;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import dev.forkline.coordinator.Founding;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Founds a cluster of one coordinator, which the others then join. */
@Command(
    name = "init",
    description = {
      "Found a new cluster, on running coordinators or in the first one's data directory.",
      "With --address, every coordinator in their configs must run and be empty. If one holds or has heard of a cluster, nothing is changed.",
      "With CONFIG, run it once, on one machine. Then start every node: the others join by themselves.",
      "Never put it in a start script: after a loss of disks, it would found a second cluster."
    })
public final class InitCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "CONFIG",
      description = "The config file of the first coordinator, which is stopped.")
  @Nullable Path file;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null) {
      return super.call();
    } else if (connection.isGiven()) {
      throw terminal.misuse("Give CONFIG or --address, not both.");
    }
    Founding founding = Founder.found(List.of(Founder.readLoneFounder(file)));
    return show(
        object().put("outcome", "founded").put("detail", founding.announcement()),
        () -> {
          terminal.line(founding.announcement());
          terminal.line(Founder.NEXT);
        });
  }

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    JsonNode result =
        cluster.send(
            Request.to("cluster", "init")
                .post(object())
                .safeToRepeat()
                .heldFor(Duration.ofSeconds(20)));
    String outcome = result.path("outcome").asText();
    String detail = result.path("detail").asText();
    show(
        result,
        () -> {
          switch (outcome) {
            case "refused" -> terminal.note("No cluster was founded. " + detail);
            case "founded" -> terminal.line(detail + " " + Founder.WHEN_READY);
            default -> terminal.line(detail);
          }
        });
    return outcome.equals("refused") ? Exit.REFUSED : Exit.OK;
  }
}
