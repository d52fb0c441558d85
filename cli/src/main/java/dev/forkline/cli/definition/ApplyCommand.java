package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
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
import java.util.Set;
import java.util.stream.Collectors;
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
    Set<String> runbooks =
        reading.documents().stream()
            .filter(document -> document.kind() == Document.Kind.RUNBOOK)
            .map(Document::name)
            .collect(Collectors.toSet());
    for (Document.Kind kind : List.of(Document.Kind.TOOL, Document.Kind.RUNBOOK)) {
      for (Document document : reading.documents()) {
        if (document.kind() == kind) {
          apply(cluster, document, runbooks);
        }
      }
    }
    return Exit.OK;
  }

  private void apply(Cluster cluster, Document document, Set<String> runbooks)
      throws InterruptedException {
    String kind = document.kind().word();
    try {
      JsonNode applied =
          send(cluster, route(kind + "s", document.name()).put(document.source().tree()), runbooks);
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

  /** A tool may stop using an argument if the runbooks that pass it are about to be replaced. */
  private static JsonNode send(Cluster cluster, Request put, Set<String> replaced)
      throws InterruptedException {
    try {
      return cluster.send(put);
    } catch (ForklineException.Refused refused) {
      List<String> callers =
          refused.problem().path("runbooks").valueStream().map(JsonNode::asText).toList();
      if (callers.isEmpty() || !replaced.containsAll(callers)) {
        throw refused;
      }
      return cluster.send(put.with("allow_unused_args", true));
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
