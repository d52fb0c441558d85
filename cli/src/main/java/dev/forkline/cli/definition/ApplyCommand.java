package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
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
      "Nothing is sent unless every file is valid. Tools go first.",
      "If the cluster refuses one all the same, those before it are put back where that is safe."
    })
public final class ApplyCommand extends NamespaceCommand {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = DefinitionFiles.HELP)
  List<Path> paths;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    List<SourceFile> files = DefinitionFiles.read(paths);
    var stored = new StoredDefinitions(cluster, route());
    Reading reading = Documents.read(files, stored.effects());
    List<Problem> problems =
        reading.ok() ? stored.objections(reading.documents()) : reading.problems();
    if (!problems.isEmpty()) {
      problems.forEach(problem -> terminal.note(problem.toString()));
      return Exit.REFUSED;
    }
    new Rollout(cluster, stored, terminal, reading.documents(), this::showApplied).run();
    return Exit.OK;
  }

  private void showApplied(Document document, JsonNode applied) {
    String label = StoredDefinitions.label(document);
    show(applied, () -> terminal.line(label + " is at version " + applied.path("version")));
  }
}
