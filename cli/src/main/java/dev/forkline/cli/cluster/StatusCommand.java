package dev.forkline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.ClientCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.PoolRows;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = {
      "Show the cluster's nodes and shards, and what any of them waits for.",
      "It exits 5 unless every coordinator is ready, every shard has a leader, and a worker is up."
    })
public final class StatusCommand extends ClientCommand {
  private static final int FEW_POOLS = 20;

  @Option(names = "--shards", description = "List every shard, not only those in trouble.")
  boolean everyShard;

  @Option(names = "--pools", description = "List every pool, however many there are.")
  boolean everyPool;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    JsonNode status = cluster.send(Request.to("cluster"));
    show(status, () -> describe(status));
    JsonNode shards = status.path("shards");
    boolean healthy =
        !shards.isEmpty()
            && shards.valueStream().allMatch(shard -> shard.hasNonNull("leader"))
            && status
                .path("coordinators")
                .valueStream()
                .allMatch(node -> node.path("state").asText().equals("ready"))
            && !status.path("workers").isEmpty();
    return healthy ? Exit.OK : Exit.UNAVAILABLE;
  }

  private void describe(JsonNode status) {
    JsonNode shards = status.path("shards");
    JsonNode workers = status.path("workers");
    terminal.line(
        "Cluster %s: %d of %d shards have a leader, %d workers, %d live workflows, %d open calls."
            .formatted(
                status.path("cluster_id").asText("(not joined yet)"),
                shards.valueStream().filter(shard -> shard.hasNonNull("leader")).count(),
                shards.size(),
                workers.size(),
                sum(shards, "live_workflows"),
                sum(workers, "open_calls")));
    if (GrowCommand.isUnderWay(status) || status.path("growth").hasNonNull("setback")) {
      terminal.line(GrowCommand.describe(status));
    }
    if (!GrowCommand.isUnderWay(status) && status.hasNonNull("growth_due")) {
      terminal.line(status.path("growth_due").asText());
    }
    if (status.hasNonNull("upgrade_waits_for")) {
      terminal.line("An upgrade is under way. " + status.path("upgrade_waits_for").asText());
    }
    restoreNote(status).ifPresent(terminal::line);
    BackupsCommand.linesOf(status.path("backups")).forEach(terminal::line);
    boolean spansRegions =
        Set.copyOf(status.path("coordinators").findValuesAsText("region")).size() > 1;
    describeSurvival(status, spansRegions);
    if (status.findValuesAsText("waiting_for").stream()
        .anyMatch(it -> it.contains("--accept-loss"))) {
      terminal.line(
          "Most replicas of a group below are empty, so what the cluster did last may be lost. If you can, start those coordinators with their disks. If not, run `forkline recover --accept-loss`: the cluster is then treated as restored, with every write held.");
    }
    long trusted = workers.findValuesAsText("token_name").stream().filter("root"::equals).count();
    if (trusted > 0) {
      terminal.line(
          "%d of the workers hold the cluster's token. `forkline token create NAME --cluster --role worker` makes one that opens nothing else."
              .formatted(trusted));
    }
    terminal.line("");
    ArrayNode coordinators = object().arrayNode();
    status.path("coordinators").forEach(node -> coordinators.add(row((ObjectNode) node)));
    Stream<String> columns =
        Stream.of(
                "id",
                "region",
                "zone",
                "address",
                "state",
                "replicas",
                "leads",
                "heap",
                "store",
                "disk_free",
                "note")
            .filter(column -> spansRegions || !column.equals("region"));
    terminal.table(coordinators, columns.toArray(String[]::new));
    ArrayNode groups = object().arrayNode();
    if (status.path("metadata") instanceof ObjectNode metadata && isListed(metadata)) {
      groups.add(metadata.deepCopy().put("group", "metadata"));
    }
    shards.valueStream().filter(this::isListed).forEach(groups::add);
    if (!groups.isEmpty()) {
      terminal.line("");
      terminal.table(
          groups,
          "group",
          "leader",
          "term",
          "replicas",
          "lag",
          "moving",
          "live_workflows",
          "waiting_for");
    }
    if (!status.path("pools").isEmpty()) {
      describePools(status.path("pools"));
    }
  }

  private void describeSurvival(JsonNode status, boolean spansRegions) {
    List<String> regions =
        status.path("survives_loss_of").valueStream().map(JsonNode::asText).toList();
    if (spansRegions) {
      terminal.line(
          regions.isEmpty()
              ? "It survives the loss of no region."
              : "It survives the loss of region %s.".formatted(String.join(" or ", regions)));
    }
    status.path("placement_warnings").forEach(it -> terminal.line("Warning: " + it.asText()));
  }

  /** For any answer that may have {@code restore_waits_for}. */
  static Optional<String> restoreNote(JsonNode answer) {
    return Optional.ofNullable(answer.path("restore_waits_for").textValue())
        .map(steps -> "The cluster is treated as restored, and holds every write. " + steps);
  }

  private void describePools(JsonNode pools) {
    terminal.line("");
    if (everyPool || pools.size() <= FEW_POOLS) {
      terminal.line("Pools:");
      terminal.table(PoolRows.of(pools), "namespace", "name", "workers");
    } else {
      terminal.line(
          "%d of %d pools have a worker. --pools lists them."
              .formatted(
                  pools.valueStream().filter(pool -> !pool.path("workers").isEmpty()).count(),
                  pools.size()));
    }
  }

  private boolean isListed(JsonNode group) {
    return everyShard
        || !group.hasNonNull("leader")
        || group.hasNonNull("waiting_for")
        || group.path("moving").asBoolean();
  }

  private static ObjectNode row(ObjectNode node) {
    String note =
        Stream.of(
                node.path("witness").asBoolean() ? "witness" : "",
                node.path("leaving").asBoolean() ? "leaving" : "",
                node.path("waiting_for").asText(""),
                node.hasNonNull("sick") ? "Sick: " + node.path("sick").asText() : "",
                node.path("refusing").asText(""))
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining("; "));
    return node.deepCopy()
        .put("heap", size(node.path("heap_used_bytes")))
        .put("store", size(node.path("store_bytes")))
        .put("disk_free", size(node.path("disk_free_bytes")))
        .put("note", note);
  }

  private static String size(JsonNode bytes) {
    long mib = bytes.asLong() >> 20;
    return bytes.isMissingNode() ? "-" : mib < 10_000 ? mib + " MiB" : (mib >> 10) + " GiB";
  }

  private static long sum(JsonNode list, String field) {
    return list.valueStream().mapToLong(item -> item.path(field).asLong()).sum();
  }
}
