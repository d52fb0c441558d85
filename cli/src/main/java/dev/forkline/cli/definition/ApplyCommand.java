package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.LateReadsPrinter;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "apply",
    description = {
      "Define tools, runbooks and routes in a cluster.",
      "All of them are defined and pruned together, or none is."
    })
public final class ApplyCommand extends ApplyingCommand {
  @Override
  boolean isDryRun() {
    return false;
  }

  @Override
  int report(Cluster cluster, List<Document> documents, JsonNode answer)
      throws InterruptedException {
    for (Document.Kind kind : Document.Kind.values()) {
      for (JsonNode applied : answer.path(kind.plural())) {
        var id = new DefinitionId(kind, applied.path("name").asText());
        show(applied, () -> terminal.line(id + " is at version " + applied.path("version")));
      }
    }
    for (JsonNode change : answer.path("changes")) {
      if (change.path("change").asText().equals("deleted")) {
        show(change, () -> terminal.line(idOf(change) + " is deleted"));
      }
    }
    answer
        .path("not_early")
        .forEachEntry(
            (runbook, late) -> LateReadsPrinter.lines(runbook, late).forEach(terminal::note));
    new OlderWorkflows(cluster, route(), terminal).tell(answer.path("older"));
    return Exit.OK;
  }
}
