package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.cli.terminal.LateReadsPrinter;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.Includes;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = {
      "Define tools and runbooks in a cluster.",
      "All of them are defined together, or none is."
    })
public final class ApplyCommand extends NamespaceCommand {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = DefinitionFiles.HELP)
  List<Path> paths;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    List<SourceFile> files = DefinitionFiles.read(paths, terminal::note);
    var stored = new StoredDefinitions(cluster, route());
    Reading reading = Documents.read(files, stored.effects(), stored::runbook);
    List<Problem> problems =
        reading.ok() ? stored.objections(reading.documents()) : reading.problems();
    if (!problems.isEmpty()) {
      problems.forEach(problem -> terminal.note(problem.toString()));
      return Exit.REFUSED;
    }
    send(cluster, reading.documents());
    return Exit.OK;
  }

  private void send(Cluster cluster, List<Document> documents) throws InterruptedException {
    ObjectNode body = object();
    ArrayNode list = body.putArray("documents");
    documents.forEach(document -> list.add(Includes.written(document.source()).tree()));
    JsonNode answer = cluster.send(route("apply").post(body).safeToRepeat());
    for (Document.Kind kind : Document.Kind.values()) {
      answer.path(kind.word() + "s").forEach(applied -> showApplied(kind, applied));
    }
    answer
        .path("not_early")
        .forEachEntry(
            (runbook, late) -> LateReadsPrinter.lines(runbook, late).forEach(terminal::note));
    new OlderWorkflows(cluster, route(), terminal).tell(answer.path("older"));
  }

  private void showApplied(Document.Kind kind, JsonNode applied) {
    String label = StoredDefinitions.label(kind, applied.path("name").asText());
    show(applied, () -> terminal.line(label + " is at version " + applied.path("version")));
  }
}
