package dev.forkline.cli.definition;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.client.Cluster;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.InvalidFileException;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.file.Reading;
import dev.forkline.runbook.file.SourceFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Sends files to {@code POST /apply}, in earnest or as a dry run. */
abstract class ApplyingCommand extends NamespaceCommand {
  @Mixin DefinitionFiles named;

  @Option(
      names = "--owner",
      paramLabel = "NAME",
      description = "The team or repository that they belong to. No other owner can apply them.")
  @Nullable String owner;

  @Option(names = "--prune", description = "Delete the owner's definitions that the files lack.")
  boolean prune;

  @Option(
      names = "--take-from",
      paramLabel = "NAME",
      description = "Take over those of them that belong to this other owner.")
  @Nullable String takeFrom;

  abstract boolean isDryRun();

  /** Returns an exit code. */
  abstract int report(Cluster cluster, List<Document> documents, JsonNode answer)
      throws InterruptedException;

  @Override
  protected final int run(Cluster cluster) throws IOException, InterruptedException {
    if (owner == null && (prune || takeFrom != null)) {
      throw terminal.misuse((prune ? "--prune" : "--take-from") + " needs --owner.");
    }
    List<SourceFile> files = named.read(prune, terminal::note);
    var stored = new StoredDefinitions(cluster, route());
    Reading reading = Documents.read(files, stored.effects(), stored::runbook);
    List<Problem> problems =
        reading.ok() ? stored.objections(reading.documents()) : reading.problems();
    if (!problems.isEmpty()) {
      throw new InvalidFileException(problems);
    }
    JsonNode answer = cluster.send(route("apply").post(body(reading.documents())).safeToRepeat());
    answer.path("warnings").forEach(warning -> terminal.note("Warning: " + warning.asText()));
    return report(cluster, reading.documents(), answer);
  }

  /** It names only the fields in use, since a node that awaits its upgrade knows no others. */
  private ObjectNode body(List<Document> documents) {
    ObjectNode body = object();
    ArrayNode list = body.putArray("documents");
    documents.forEach(document -> list.add(document.written().tree()));
    if (owner != null) {
      body.put("owner", owner).put("prune", prune);
    }
    if (takeFrom != null) {
      body.put("take_from", takeFrom);
    }
    return isDryRun() ? body.put("dry_run", true) : body;
  }

  /** Of an item of the answer's {@code changes} or {@code adopted}. */
  static DefinitionId idOf(JsonNode item) {
    return DefinitionId.of(item.path("kind").asText(), item.path("name").asText());
  }
}
