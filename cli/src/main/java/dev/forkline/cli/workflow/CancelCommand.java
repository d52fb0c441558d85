package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = {
      "Cancel one workflow, or many.",
      "No further write is released. One that is already on its way is still recorded."
    })
public final class CancelCommand extends WorkflowCommand {
  @Parameters(arity = "0..1", paramLabel = "ID", description = "The workflow.")
  @Nullable String id;

  @Option(
      names = "--undo",
      description = "Also undo the writes that have an undo, last first. Only for one workflow.")
  boolean undo;

  @Mixin BulkOptions bulk;

  @Option(
      names = "--status",
      paramLabel = "STATUS",
      description = "Only those that are running, waiting or in_doubt.")
  @Nullable String status;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    bulk.check(id, terminal);
    if (id != null) {
      if (status != null) {
        throw terminal.misuse("--status is a filter for --all.");
      }
      Workflows workflows = cluster.workflows(namespace);
      return showState(undo ? workflows.cancelAndUndo(id) : workflows.cancel(id));
    }
    if (undo) {
      throw terminal.misuse("--undo is for one workflow.");
    }
    ObjectNode selection = status == null ? object() : object().put("status", status);
    return bulk.report(
        bulk.send(
            cluster,
            bulk.route("cancel", namespace, namesNamespace(), terminal),
            selection,
            object(),
            null),
        json,
        "cancelled",
        row ->
            row.path("status").asText().matches("completed|failed")
                && (row.has("step") || !row.has("restored")),
        "--yes",
        terminal);
  }
}
