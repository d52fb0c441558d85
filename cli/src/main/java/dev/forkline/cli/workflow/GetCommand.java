package dev.forkline.cli.workflow;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.LateReadsPrinter;
import dev.forkline.client.Cluster;
import dev.forkline.client.Workflows;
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
      Workflows workflows = cluster.workflows(namespace);
      JsonNode state = workflows.get(id);
      int exit = showState(state);
      if (!json && state.path("waiting").has("key")) {
        JsonNode line = workflows.lock(state.path("lock").asText());
        terminal.line(
            "Its holder is %s, and %s wait for it."
                .formatted(line.path("holder").asText("gone"), line.path("waiting")));
      }
      return exit;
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
          LateReadsPrinter.lines(times.path("runbook").asText(), times.path("not_early"))
              .forEach(terminal::line);
          if (!times.path("discarded").isEmpty()) {
            terminal.table(
                times.path("discarded"),
                "index",
                "step",
                "sent_at_ms",
                "replied_at_ms",
                "prepared",
                "kind",
                "refuted_by");
          }
        });
  }
}
