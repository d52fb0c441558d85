package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a change to many workflows, which is only previewed unless it is confirmed. */
final class Bulk {
  @Option(names = "--all", description = "Preview it for every workflow that fits the filters.")
  boolean all;

  @Option(names = "--yes", description = "With --all: do it.")
  boolean confirmed;

  @Mixin Filter filter;

  /** Refuses a command line that names both one workflow and many, or neither. */
  void check(@Nullable String id, Terminal terminal) {
    if (id == null ? !all : all || confirmed || !filter.fields().isEmpty()) {
      throw terminal.misuse("Name one workflow, or give --all and any filters.");
    }
  }

  /** Finds the workflows that fit, and if confirmed, changes exactly those. */
  JsonNode send(Cluster cluster, Request route, ObjectNode selection, ObjectNode change)
      throws InterruptedException {
    filter.fields().forEach(selection::put);
    JsonNode preview = cluster.send(route.post(selection).safeToRepeat());
    if (!confirmed || preview.path("workflows").isEmpty()) {
      return preview;
    }
    change.set("workflows", preview.path("workflows"));
    var result =
        (ObjectNode) cluster.send(route.post(change).safeToRepeat().heldFor(Duration.ofMinutes(1)));
    return result.set("more", preview.path("more"));
  }

  int report(JsonNode result, boolean json, String done, Terminal terminal) {
    JsonNode rows = result.path("workflows");
    long refused = rows.valueStream().filter(row -> row.has("error")).count();
    if (json) {
      terminal.json(result);
    } else {
      terminal.table(rows, "id", "runbook", "status", "step", "attempt", "error");
      terminal.line(
          confirmed
              ? "%d %s, %d refused.".formatted(rows.size() - refused, done, refused)
              : "%d would be %s. Add --yes to do it.".formatted(rows.size(), done));
    }
    if (result.path("more").asBoolean()) {
      terminal.note("More fit the filters than one request takes. Run it again for the rest.");
    }
    return refused == 0 ? Exit.OK : Exit.REFUSED;
  }
}
