package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.client.Request;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description = {
      "Define tools and runbooks in a cluster.",
      "Nothing is sent unless every file is valid. Tools go first.",
      "If the cluster refuses one all the same, those before it are put back."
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
    Set<String> runbooks =
        reading.documents().stream()
            .filter(document -> document.kind() == Document.Kind.RUNBOOK)
            .map(Document::name)
            .collect(Collectors.toSet());
    var undo = new Undo(cluster, stored, terminal);
    for (Document document :
        reading.documents().stream().sorted(Comparator.comparing(Document::kind)).toList()) {
      try {
        JsonNode before = stored.documentUnlike(document);
        boolean changes = !stored.has(document);
        JsonNode applied =
            send(cluster, stored.route(document).put(document.source().tree()), runbooks);
        if (changes) {
          undo.add(document, before);
        }
        show(
            applied,
            () ->
                terminal.line(
                    StoredDefinitions.label(document)
                        + " is at version "
                        + applied.path("version")));
      } catch (ForklineException e) {
        if (e instanceof ForklineException.Refused) {
          undo.run();
        } else {
          // It may yet take effect, and a new runbook on an old tool can send what nobody wrote.
          terminal.note(
              StoredDefinitions.label(document)
                  + " may or may not be applied, so nothing is put back. Apply the files again.");
        }
        terminal.note(
            "%s:%d: stopped at %s:"
                .formatted(document.file(), document.line(), StoredDefinitions.label(document)));
        throw e;
      }
    }
    return Exit.OK;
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
}
