package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "placement",
    description = {
      "Show or set where shards are led, and how many replicas each has.",
      "The moves follow while the cluster serves. `forkline status` shows them."
    })
public final class PlacementCommand extends ClientCommand {
  @ArgGroup @Nullable Leaders leaders;

  @Option(names = "--replicas", paramLabel = "N", description = "It can only rise from 3 to 5.")
  @Nullable Integer replicas;

  static final class Leaders {
    @Option(
        names = "--lead-in",
        split = ",",
        paramLabel = "REGION",
        description = "Lead in these regions while they can.")
    @Nullable List<String> regions;

    @Option(names = "--lead-anywhere", description = "Lead on every coordinator but the witnesses.")
    boolean anywhere;
  }

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    ObjectNode change = object();
    if (leaders != null) {
      List<String> regions = leaders.regions == null ? List.of() : leaders.regions;
      regions.forEach(change.putArray("lead_in")::add);
    }
    if (replicas != null) {
      change.put("replicas", replicas);
    }
    Request request = Request.to("cluster", "placement");
    JsonNode placement = cluster.send(change.isEmpty() ? request : request.put(change));
    return show(placement, () -> describe(placement));
  }

  private void describe(JsonNode placement) {
    List<String> regions = placement.path("lead_in").valueStream().map(JsonNode::asText).toList();
    terminal.line("Replicas of each shard: " + placement.path("replicas").asInt());
    terminal.line(
        "Leaders: " + (regions.isEmpty() ? "in any region" : "in " + String.join(" or ", regions)));
  }
}
