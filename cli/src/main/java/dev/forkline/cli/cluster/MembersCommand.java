package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "members",
    description = {
      "Remove a coordinator, or let it back in.",
      "A new coordinator or worker needs no command: it joins when it starts."
    },
    subcommands = {MembersCommand.Add.class, MembersCommand.Remove.class})
public final class MembersCommand {
  private MembersCommand() {}

  @Command(name = "add", description = "Let a coordinator that was removed join again.")
  static final class Add extends ClientCommand {
    @Parameters(paramLabel = "NODE", description = "The coordinator's id.")
    String node;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      return show(
          cluster.send(Request.to("cluster", "coordinators", node).put(object())),
          () -> terminal.line(node + " may join, and gets replicas once it runs."));
    }
  }

  @Command(
      name = "remove",
      description =
          "Move every replica off a coordinator, alive or dead, and wait until it has none.")
  static final class Remove extends ClientCommand {
    @Parameters(paramLabel = "NODE", description = "The coordinator's id.")
    String node;

    @Option(
        names = {"-d", "--detach"},
        description = "Do not wait.")
    boolean detach;

    @Override
    protected int run(Cluster cluster) throws InterruptedException {
      JsonNode status = cluster.send(Request.to("cluster", "coordinators", node).delete());
      terminal.note(
          "Moving replicas off %s. Keep it running until `members remove` says that it has left."
              .formatted(node));
      if (detach) {
        return show(status, () -> {});
      }
      while (mayHoldReplicas(status)) {
        Thread.sleep(Duration.ofMillis(500));
        status = cluster.send(Request.to("cluster"));
      }
      return show(status, () -> terminal.line(node + " has left, and can be stopped."));
    }

    private boolean mayHoldReplicas(JsonNode status) {
      // A node that has no leader to learn from may be telling of an earlier removal.
      return !status.path("metadata").hasNonNull("leader")
          || !knowsOfRemoval(status)
          || status.path("coordinators").findValuesAsText("id").contains(node);
    }

    /**
     * A node that has just started lists only those that it can reach, and one that is cut off
     * those that it last heard of. An earlier release does not say who was removed.
     */
    private boolean knowsOfRemoval(JsonNode status) {
      return status.has("removed")
          ? status.path("removed").valueStream().map(JsonNode::asText).anyMatch(node::equals)
          : status.hasNonNull("cluster_id");
    }
  }
}
