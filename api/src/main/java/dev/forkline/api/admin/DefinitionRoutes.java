package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Definition;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Defines, shows and deletes the definitions of one kind. */
public record DefinitionRoutes(Document.Kind kind) {
  /** For its tree, and the nodes and events of its YAML. */
  private static final long HEAP_PER_BYTE_AS_TEXT = 100;

  public ApiAnswer list(ApiRequest apiRequest) {
    Namespace in = apiRequest.definitions();
    Stream<DefinitionId> ids =
        switch (kind) {
          case TOOL -> in.tools().keySet().stream().map(name -> new DefinitionId(kind, name));
          case RUNBOOK -> in.runbooks().keySet().stream().map(name -> new DefinitionId(kind, name));
          default -> in.triggersById().keySet().stream().filter(id -> id.kind() == kind);
        };
    return ApiAnswer.ok(
        Map.of(
            kind.plural(),
            ids.sorted().map(id -> DefinitionView.require(id, in).withoutDocument()).toList()));
  }

  public ApiAnswer get(ApiRequest apiRequest) {
    DefinitionId id = idOf(apiRequest);
    Namespace in = apiRequest.definitions();
    Definition current = in.current(id);
    if (current == null) {
      throw ProblemException.missing(id.toString());
    }
    List<Definition> kept =
        kind == Document.Kind.RUNBOOK
            ? requireNonNull(in.runbooks().get(id.name())).versions()
            : List.of(current);
    RequestFields query = apiRequest.query();
    int wanted =
        query.has("version") ? query.integer("version", 1, Integer.MAX_VALUE) : current.version();
    DefinitionView view =
        kept.stream()
            .filter(version -> version.version() == wanted)
            .map(version -> DefinitionView.of(id, version, in))
            .findFirst()
            .orElseThrow(() -> ProblemException.missing("version " + wanted + " of " + id));
    if (!query.flag("text", false)) {
      return ApiAnswer.ok(view);
    }
    apiRequest.holdForTree(HEAP_PER_BYTE_AS_TEXT * requireNonNull(view.document()).size());
    return ApiAnswer.ok(view.withText(kept.getFirst().version()));
  }

  public ApiAnswer put(ApiRequest apiRequest) {
    Change.Define all = DefinitionBodies.readOne(kind, apiRequest);
    boolean created =
        apiRequest.change(
            switch (kind) {
              case TOOL -> all.tools().getFirst();
              case RUNBOOK -> all.runbooks().getFirst();
              default -> all;
            });
    return ApiAnswer.put(
        created, DefinitionView.require(idOf(apiRequest), apiRequest.definitions()));
  }

  public ApiAnswer delete(ApiRequest apiRequest) {
    apiRequest.change(Change.deletion(apiRequest.namespace(), idOf(apiRequest)));
    return ApiAnswer.NO_CONTENT;
  }

  private DefinitionId idOf(ApiRequest apiRequest) {
    return new DefinitionId(kind, apiRequest.path("name"));
  }
}
