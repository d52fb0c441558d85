package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.observe.NotEarlyReads;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.core.explain.LateReads;
import dev.forkline.runbook.RequestShape;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.file.Document;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Defines tools and runbooks together: all of them, or none. */
public final class Apply {
  private Apply() {}

  private record View(
      List<DefinitionView> tools,
      List<DefinitionView> runbooks,
      List<OlderRequests> older,
      Map<String, LateReads> notEarly) {}

  /**
   * The workflows of a runbook that go on making the old requests of these tools, if any are open.
   *
   * @param before they began before then; null if the runbook is deleted, and it is all of them
   */
  private record OlderRequests(String runbook, @Nullable Instant before, Set<String> tools) {}

  public static ApiAnswer post(ApiRequest apiRequest) {
    Namespace before = apiRequest.definitions();
    List<Document> documents = DefinitionBodies.readAll(apiRequest, before);
    Change.Define change = ProposedDefinitions.judge(apiRequest.namespace(), before, documents);
    apiRequest.change(PoolRoutes.requirePools(change, apiRequest));

    Namespace after = apiRequest.definitions();
    return ApiAnswer.ok(
        new View(
            views(documents, Document.Kind.TOOL, after),
            views(documents, Document.Kind.RUNBOOK, after),
            olderRequests(reshaped(documents, before), after),
            notEarly(
                documents,
                after,
                new NotEarlyReads(apiRequest.coordinator(), apiRequest.namespace()))));
  }

  /** For each runbook that is applied, or calls a tool that is. */
  private static Map<String, LateReads> notEarly(
      List<Document> documents, Namespace in, NotEarlyReads late) {
    Map<Document.Kind, Set<String>> names =
        documents.stream()
            .collect(
                Collectors.groupingBy(
                    Document::kind, Collectors.mapping(Document::name, Collectors.toSet())));
    var found = new TreeMap<String, LateReads>();
    in.runbooks()
        .forEach(
            (name, runbook) -> {
              if (names.getOrDefault(Document.Kind.RUNBOOK, Set.of()).contains(name)
                  || !Collections.disjoint(
                      names.getOrDefault(Document.Kind.TOOL, Set.of()), runbook.tools())) {
                found.compute(name, (_, _) -> late.of(name));
              }
            });
    return found;
  }

  private static List<DefinitionView> views(
      List<Document> documents, Document.Kind kind, Namespace in) {
    return documents.stream()
        .filter(document -> document.kind() == kind)
        .map(document -> DefinitionView.current(kind, document.name(), in))
        .flatMap(view -> view.map(DefinitionView::withoutDocument).stream())
        .toList();
  }

  private static Set<String> reshaped(List<Document> documents, Namespace before) {
    return documents.stream()
        .filter(document -> document.kind() == Document.Kind.TOOL)
        .filter(
            document -> {
              Tool stored = before.tool(document.name());
              return stored != null && RequestShape.differs(stored, Tool.of(document.source()));
            })
        .map(Document::name)
        .collect(Collectors.toSet());
  }

  private static List<OlderRequests> olderRequests(Set<String> reshaped, Namespace in) {
    Map<String, Set<String>> callers = in.formerCallersOf(reshaped);
    return callers.entrySet().stream()
        .map(
            caller -> {
              Namespace.RunbookEntry now = in.runbooks().get(caller.getKey());
              Instant before = now == null ? null : Instant.ofEpochMilli(now.current().at());
              return new OlderRequests(caller.getKey(), before, caller.getValue());
            })
        .toList();
  }
}
