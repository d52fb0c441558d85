package dev.forkline.cli.definition;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.cli.remote.NamespaceCommand;
import dev.forkline.cli.terminal.Exit;
import dev.forkline.client.Cluster;
import dev.forkline.client.ForklineException;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.YamlText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "export",
    description = {
      "Print a namespace's tools, runbooks and routes as one YAML file.",
      "Applying that file changes nothing. Comments are not stored, so it has none."
    })
public final class ExportCommand extends NamespaceCommand {
  private static final int TRIES = 5;

  @Option(names = "--owner", paramLabel = "NAME", description = "Only those of this owner.")
  @Nullable String owner;

  @Override
  protected int run(Cluster cluster) throws InterruptedException {
    for (int tries = 0; tries < TRIES; tries++) {
      SortedMap<DefinitionId, JsonNode> listed = list(cluster);
      Map<DefinitionId, Json> sources = fetch(cluster, listed);
      // Otherwise it could hold half of an apply.
      if (sources.size() == listed.size() && list(cluster).equals(listed)) {
        if (owner != null) {
          listed.values().removeIf(view -> !view.path("owner").asText().equals(owner));
        }
        print(listed.keySet().stream().map(id -> exported(id, sources)).toList());
        if (!cluster.send(route("alert-routes")).path("routes").isEmpty()) {
          terminal.note("The list of PUT /alert-routes is no definition, and is left out.");
        }
        return Exit.OK;
      }
    }
    terminal.note("The definitions kept changing while they were read. Try again.");
    return Exit.UNAVAILABLE;
  }

  private SortedMap<DefinitionId, JsonNode> list(Cluster cluster) throws InterruptedException {
    var views = new TreeMap<DefinitionId, JsonNode>();
    for (Document.Kind kind : Document.Kind.values()) {
      for (JsonNode view : cluster.send(route(kind.plural())).path(kind.plural())) {
        views.put(new DefinitionId(kind, view.path("name").asText()), view);
      }
    }
    return views;
  }

  /** Without those that have been deleted since. */
  private Map<DefinitionId, Json> fetch(Cluster cluster, Map<DefinitionId, JsonNode> listed)
      throws InterruptedException {
    var sources = new HashMap<DefinitionId, Json>();
    for (DefinitionId id : listed.keySet()) {
      try {
        sources.put(
            id, StoredDefinitions.sourceIn(cluster.send(route(id.kind().plural(), id.name()))));
      } catch (ForklineException.Refused refused) {
        if (refused.status() != 404) {
          throw refused;
        }
      }
    }
    return sources;
  }

  /** A runbook brings along its copies of those that have changed or gone since it was applied. */
  private static Json exported(DefinitionId id, Map<DefinitionId, Json> sources) {
    Json source = requireNonNull(sources.get(id));
    var outdated = new TreeMap<>(Includes.of(source));
    outdated
        .entrySet()
        .removeIf(
            copy ->
                copy.getValue()
                    .equals(sources.get(new DefinitionId(Document.Kind.RUNBOOK, copy.getKey()))));
    return Includes.joined(Includes.written(source), outdated);
  }

  private void print(List<Json> documents) {
    if (json) {
      terminal.line(Json.array(documents).toString());
      return;
    }
    if (documents.isEmpty()) {
      terminal.note("There is no such definition in namespace " + namespace + ".");
    }
    for (Json document : documents) {
      terminal.line("---");
      YamlText.of(document).lines().forEach(terminal::line);
    }
  }
}
