package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.file.Document;
import java.util.Map;
import java.util.TreeMap;

/** Defines, shows and deletes runbooks. */
public final class RunbookRoutes {
  /** For its tree, and the nodes and events of its YAML. */
  private static final long HEAP_PER_BYTE_AS_TEXT = 100;

  private RunbookRoutes() {}

  public static ApiAnswer list(ApiRequest apiRequest) {
    return ApiAnswer.ok(
        Map.of(
            "runbooks",
            new TreeMap<>(apiRequest.definitions().runbooks())
                .entrySet().stream()
                    .map(runbook -> current(runbook.getKey(), runbook.getValue()).withoutDocument())
                    .toList()));
  }

  public static ApiAnswer get(ApiRequest apiRequest) {
    String name = apiRequest.path("name");
    Namespace.RunbookEntry runbook = find(apiRequest);
    RequestFields query = apiRequest.query();
    int wanted =
        query.has("version")
            ? query.integer("version", 1, Integer.MAX_VALUE)
            : runbook.current().version();
    return runbook.versions().stream()
        .filter(version -> version.version() == wanted)
        .map(version -> DefinitionView.ofRunbook(name, runbook, version))
        .map(
            view ->
                ApiAnswer.ok(
                    query.flag("text", false) ? withText(apiRequest, view, runbook) : view))
        .findFirst()
        .orElseThrow(() -> ProblemException.missing("version " + wanted + " of runbook " + name));
  }

  private static DefinitionView withText(
      ApiRequest apiRequest, DefinitionView view, Namespace.RunbookEntry runbook) {
    apiRequest.holdForTree(HEAP_PER_BYTE_AS_TEXT * requireNonNull(view.document()).size());
    return view.withText(runbook);
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    Change.Define change = DefinitionBodies.readOne(Document.Kind.RUNBOOK, apiRequest);
    boolean created = apiRequest.change(change.runbooks().getFirst());
    return ApiAnswer.put(created, current(apiRequest.path("name"), find(apiRequest)));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    apiRequest.change(new Change.DeleteRunbook(apiRequest.namespace(), apiRequest.path("name")));
    return ApiAnswer.NO_CONTENT;
  }

  private static DefinitionView current(String name, Namespace.RunbookEntry runbook) {
    return DefinitionView.ofRunbook(name, runbook, runbook.current());
  }

  private static Namespace.RunbookEntry find(ApiRequest apiRequest) {
    Namespace.RunbookEntry runbook =
        apiRequest.definitions().runbooks().get(apiRequest.path("name"));
    if (runbook == null) {
      throw ProblemException.missing("runbook " + apiRequest.path("name"));
    }
    return runbook;
  }
}
