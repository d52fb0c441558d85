package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "list",
    description = {
      "List workflows: those that need a person, then the newest.",
      "With a token of the cluster it lists every namespace, unless one is named."
    })
public final class ListCommand extends NamespaceCommand {
  private static final int MAX_PAGE = 1000;

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "running, waiting, in_doubt, completed, failed or cancelled.")
  @Nullable String status;

  @Mixin FilterOptions filter;
  @Mixin AllNamespacesOption reach;

  @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int limit = 50;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    if (reach.everywhere || namesNamespace()) {
      return list(cluster);
    }
    try {
      reach.everywhere = true;
      return list(cluster);
    } catch (ForklineException.Refused refused) {
      // A namespace's token gets 403, and a node of release 0.1 has no such route.
      if (refused.status() != 403 && refused.status() != 404) {
        throw refused;
      }
      terminal.note("Listing only namespace " + namespace + ".");
      reach.everywhere = false;
      return list(cluster);
    }
  }

  private int list(Cluster cluster) throws InterruptedException {
    Request query = filter.narrow(reach.root(namespace).under("workflows").with("status", status));
    ObjectNode all = object();
    ArrayNode rows = all.putArray("workflows");
    String next = null;
    do {
      JsonNode page =
          cluster.send(
              query.with("limit", Math.min(limit - rows.size(), MAX_PAGE)).with("cursor", next));
      page.path("workflows").forEach(rows::add);
      next = page.path("next").textValue();
    } while (next != null && rows.size() < limit);
    if (next != null) {
      terminal.note("There are more. Raise --limit, or filter.");
    }
    if (!json) {
      rows.forEach(
          row ->
              ((ObjectNode) row)
                  .put("labels", WorkflowPrinter.shorten(WorkflowPrinter.labels(row)))
                  .put("note", WorkflowPrinter.shorten(WorkflowPrinter.waitsFor(row))));
    }
    return showList(
        all, "workflows", "id", "runbook", "status", "started_at", "namespace", "labels", "note");
  }
}
