package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.time.Duration;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "grow",
    description = {
      "Multiply the shards of a running cluster, and wait until that is done.",
      "The cluster serves while it copies. Requests wait for a moment at the switch."
    })
public final class GrowCommand extends ClientCommand {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);

  @ArgGroup(multiplicity = "1")
  Aim aim;

  @Option(
      names = {"-d", "--detach"},
      description = "Do not wait.")
  boolean detach;

  static final class Aim {
    @Option(names = "--shards", paramLabel = "N", description = "A multiple of the present number.")
    int shards;

    @Option(names = "--cancel", description = "Call off the growth that is under way.")
    boolean cancel;
  }

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    Request order = Request.to("cluster", "growth");
    if (aim.cancel) {
      JsonNode status = cluster.send(order.delete());
      return show(status, () -> terminal.line(describe(status)));
    }
    JsonNode status = cluster.send(order.put(object().put("shards", aim.shards)));
    String told = "";
    while (!detach && !isOver(status)) {
      String stage = status.path("growth").path("stage").asText(told);
      if (!stage.equals(told)) {
        told = stage;
        terminal.note(describe(status));
      }
      Thread.sleep(LOOK_EVERY);
      status = cluster.send(Request.to("cluster"));
    }
    JsonNode last = status;
    show(last, () -> terminal.line(describe(last)));
    return detach || last.path("shards").size() >= aim.shards ? Exit.OK : Exit.REFUSED;
  }

  /** A node that has no leader to learn from may be telling of an earlier growth, or of none. */
  private static boolean isOver(JsonNode status) {
    return status.hasNonNull("cluster_id")
        && status.path("metadata").hasNonNull("leader")
        && !isUnderWay(status);
  }

  static boolean isUnderWay(JsonNode status) {
    return !status.path("growth").path("stage").asText("done").matches("done|abandoned");
  }

  static String describe(JsonNode status) {
    JsonNode growth = status.path("growth");
    int shards = status.path("shards").size();
    if (isUnderWay(status)) {
      return "Growing from %d to %d shards: %s, with %d workflows copied.%s"
          .formatted(
              shards,
              growth.path("to").asInt(),
              growth.path("stage").asText(),
              growth.path("copied_workflows").asLong(),
              growth.hasNonNull("waiting_for")
                  ? " Waiting for " + growth.path("waiting_for").asText() + "."
                  : "");
    }
    String count = "The cluster has " + shards + (shards == 1 ? " shard." : " shards.");
    return growth.hasNonNull("setback")
        ? "%s Its growth to %d was abandoned, since %s."
            .formatted(count, growth.path("to").asInt(), growth.path("setback").asText())
        : count;
  }
}
