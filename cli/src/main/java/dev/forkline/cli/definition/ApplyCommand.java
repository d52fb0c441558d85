package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.runbook.ToolEffect;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = {
      "Define tools and runbooks in a cluster.",
      "Nothing is sent unless every file is valid. Tools go first."
    })
public final class ApplyCommand extends NamespaceCommand {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = DefinitionFiles.HELP)
  List<Path> paths;

  @Override
  protected int run(Cluster cluster) throws IOException, InterruptedException {
    List<SourceFile> files = DefinitionFiles.read(paths);
    Reading reading = Documents.read(files, knownTools(cluster));
    if (!reading.ok()) {
      reading.problems().forEach(problem -> terminal.note(problem.toString()));
      return Exit.REFUSED;
    }
    for (Document.Kind kind : List.of(Document.Kind.TOOL, Document.Kind.RUNBOOK)) {
      for (Document document : reading.documents()) {
        if (document.kind() == kind) {
          apply(cluster, document);
        }
      }
    }
    return Exit.OK;
  }

  private void apply(Cluster cluster, Document document) throws InterruptedException {
    String kind = document.kind().word();
    try {
      JsonNode applied =
          cluster.send(route(kind + "s", document.name()).put(document.source().tree()));
      show(
          applied,
          () ->
              terminal.line(
                  kind + " " + document.name() + " is at version " + applied.path("version")));
    } catch (ForklineException e) {
      terminal.note(
          "%s:%d: stopped at %s %s:"
              .formatted(document.file(), document.line(), kind, document.name()));
      throw e;
    }
  }

  private Map<String, ToolEffect> knownTools(Cluster cluster) throws InterruptedException {
    var known = new HashMap<String, ToolEffect>();
    for (JsonNode tool : cluster.send(route("tools")).path("tools")) {
      String effect = tool.path("effect").asText().replace('-', '_').toUpperCase(Locale.ROOT);
      known.put(tool.path("name").asText(), ToolEffect.valueOf(effect));
    }
    return known;
  }
}
