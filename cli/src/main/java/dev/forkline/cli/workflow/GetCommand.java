package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = {
      "Show a workflow's committed steps, and what it waits for.",
      "Long outputs are cut short; --json has them whole."
    })
public final class GetCommand extends WorkflowCommand {
  @Parameters(paramLabel = "ID", description = "The workflow.")
  String id;

  @Option(names = "--timeline", description = "Show where its time went instead.")
  boolean timeline;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    if (!timeline) {
      return showState(cluster.workflows(namespace).get(id));
    }
    JsonNode times = cluster.send(route("workflows", id, "timeline"));
    return show(
        times,
        () -> {
          terminal.table(
              times.path("steps"),
              "id",
              "status",
              "sent_at_ms",
              "turn_at_ms",
              "queue_ms",
              "tool_ms",
              "commit_ms",
              "attempts",
              "guessed",
              "shared",
              "prepared");
          terminal.line(
              "The wait was %s ms, against %s ms one step at a time. Calls discarded: %d."
                  .formatted(
                      times.path("wait_ms"),
                      times.path("serial_ms"),
                      times.path("discarded").size()));
          if (!times.path("discarded").isEmpty()) {
            terminal.table(
                times.path("discarded"),
                "index",
                "step",
                "sent_at_ms",
                "replied_at_ms",
                "prepared",
                "refuted_by");
          }
        });
  }
}
