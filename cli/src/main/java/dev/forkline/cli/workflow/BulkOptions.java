package dev.forkline.cli.workflow;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.Terminal;
import dev.forkline.client.Cluster;
import dev.forkline.client.Request;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a change to many workflows, which is only previewed unless it is confirmed. */
final class BulkOptions {
  private static final Duration WORK_TIME = Duration.ofMinutes(1);

  @Option(names = "--all", description = "Preview it for every workflow that fits the filters.")
  boolean all;

  @Option(names = "--yes", description = "With --all: do it.")
  boolean confirmed;

  @Option(
      names = "--restored",
      description = "Only those in doubt about a write that the cluster of a backup may have made.")
  boolean restored;

  @Mixin FilterOptions filter;
  @Mixin AllNamespacesOption reach;

  /** Refuses a command line that names both one workflow and many, or neither. */
  void check(@Nullable String id, Terminal terminal) {
    if (id == null
        ? !all
        : all || confirmed || restored || reach.everywhere || !filter.fields().isEmpty()) {
      throw terminal.misuse("Name one workflow, or give --all and any filters.");
    }
  }

  /** The route of a change. An empty list must not pass for an empty cluster, so it says where. */
  Request route(String change, String namespace, boolean named, Terminal terminal) {
    if (!reach.everywhere && !named) {
      terminal.note("This is for namespace " + namespace + " alone. Add -A for every namespace.");
    }
    return reach.root(namespace).under("bulk", change);
  }

  /** A short name for exactly these workflows, steps and attempts. */
  static String code(JsonNode preview) {
    var checksum = new CRC32C();
    for (JsonNode row : preview.path("workflows")) {
      checksum.update(
          "%s %s %s %s\n"
              .formatted(
                  row.path("namespace"), row.path("id"), row.path("step"), row.path("attempt"))
              .getBytes(UTF_8));
    }
    return "%08x".formatted(checksum.getValue());
  }

  /**
   * Finds the workflows that fit, and if confirmed, changes exactly those.
   *
   * @param seen the {@link #code} that they must still have; null to take whatever fits now
   */
  JsonNode send(
      Cluster cluster,
      Request route,
      ObjectNode selection,
      ObjectNode change,
      @Nullable String seen)
      throws InterruptedException {
    selection.setAll(filter.fields());
    if (restored) {
      selection.put("restored", true);
    }
    JsonNode preview = cluster.send(route.post(selection).safeToRepeat().heldFor(WORK_TIME));
    if (!confirmed || preview.path("workflows").isEmpty()) {
      return preview;
    }
    if (seen != null && !seen.equals(code(preview))) {
      throw new IllegalArgumentException(
          "The list has changed since that preview, so nothing was done. Look at it again, without --yes.");
    }
    change.set("workflows", preview.path("workflows"));
    var result = (ObjectNode) cluster.send(route.post(change).safeToRepeat().heldFor(WORK_TIME));
    if (preview.has("left_out")) {
      result.set("left_out", preview.get("left_out"));
    }
    return result.set("more", preview.path("more"));
  }

  /** {@code untouched} picks the rows that were not refused, and yet had nothing to change. */
  int report(
      JsonNode result,
      boolean json,
      String done,
      Predicate<JsonNode> untouched,
      String confirmation,
      Terminal terminal) {
    JsonNode rows = result.path("workflows");
    long unknown = rows.valueStream().filter(row -> row.has("unavailable")).count();
    long refused = rows.valueStream().filter(row -> row.has("error")).count() - unknown;
    long ended = rows.valueStream().filter(untouched).count();
    if (json) {
      terminal.json(result);
    } else if (rows.isEmpty() && !result.has("left_out")) {
      terminal.line("No workflow fits.");
    } else {
      terminal.table(
          rows, "id", "runbook", "status", "step", "attempt", "namespace", "shared_from", "error");
      terminal.line(
          confirmed
              ? "%d %s, %d refused%s%s."
                  .formatted(
                      rows.size() - refused - unknown - ended,
                      done,
                      refused,
                      ended == 0 ? "" : ", " + ended + " had ended",
                      unknown == 0 ? "" : ", " + unknown + " not answered")
              : "%d would be %s. Add %s to do it.".formatted(rows.size(), done, confirmation));
    }
    for (JsonNode row : result.path("left_out")) {
      terminal.note(
          row.has("error")
              ? "%s is left out. %s".formatted(row.path("id").asText(), row.path("error").asText())
              : "%s is left out: its write is that of %s, which does not fit the filters."
                  .formatted(row.path("id").asText(), row.path("shared_from").asText()));
    }
    if (result.path("more").asBoolean()) {
      terminal.note("More fit the filters than one request takes. Run it again for the rest.");
    }
    return unknown > 0 ? Exit.UNAVAILABLE : refused > 0 ? Exit.REFUSED : Exit.OK;
  }
}
