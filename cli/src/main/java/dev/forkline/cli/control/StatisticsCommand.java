package dev.forkline.cli.control;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.LateReadsPrinter;
import dev.forkline.client.Cluster;
import picocli.CommandLine.Command;

@Command(
    name = "stats",
    description =
        "Show the wait against serial mode, what guessing saves over parallel mode, and its cost.")
public final class StatisticsCommand extends NamespaceCommand {
  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    JsonNode sums = cluster.send(route("statistics"));
    return show(
        sums,
        () -> {
          terminal.line("Runbooks");
          terminal.table(
              sums.path("runbooks"),
              "name",
              "completed",
              "failed",
              "wait_ms",
              "serial_ms",
              "saved_by_guessing_ms",
              "calls",
              "guessed_calls",
              "wasted_calls");
          terminal.line("");
          terminal.line("Tools");
          terminal.table(
              sums.path("tools"),
              "name",
              "calls",
              "guessed_calls",
              "wasted_calls",
              "open_calls",
              "queued_calls",
              "throttled");
          for (JsonNode runbook : sums.path("runbooks")) {
            LateReadsPrinter.lines(runbook.path("name").asText(), runbook.path("not_early"))
                .forEach(terminal::line);
          }
        });
  }
}
