package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAnyGetter;
import dev.forkline.api.alerts.AlertRoutes;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.observe.NotEarlyReads;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.core.explain.LateReads;
import dev.forkline.runbook.file.ApplyBody;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.tool.RequestShape;
import dev.forkline.runbook.tool.Tool;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines and prunes definitions together: all of them, or none. */
public final class Apply {
  private Apply() {}

  /**
   * The answer.
   *
   * @param adopted those that exist, and pass to the apply's owner
   */
  private record View(
      @JsonAnyGetter Map<String, List<DefinitionView>> byKind,
      List<Difference> changes,
      List<Adoption> adopted,
      List<String> warnings,
      List<OlderRequests> older,
      Map<String, LateReads> notEarly) {}

  private enum Fate {
    CREATED,
    CHANGED,
    DELETED
  }

  private record Difference(Document.Kind kind, String name, Fate change) {}

  private record Adoption(Document.Kind kind, String name, @Nullable String from) {}

  /**
   * The workflows of a runbook that go on making the old requests of these tools, if any are open.
   *
   * @param before they began before then; null if the runbook is deleted, and it is all of them
   */
  private record OlderRequests(String runbook, @Nullable Instant before, Set<String> tools) {}

  public static ApiAnswer post(ApiRequest apiRequest) {
    ApplyBody body = DefinitionBodies.parseApply(apiRequest);
    if (!body.isDryRun() && !apiRequest.caller().may(Role.DEPLOY)) {
      throw new ProblemException(
          403,
          "This needs the role deploy, which %s lacks. A dry run needs only read."
              .formatted(apiRequest.caller().name()));
    }
    CatalogState catalog = apiRequest.catalog();
    String namespace = apiRequest.namespace();
    Namespace before = catalog.namespaces().get(namespace);
    if (before == null) {
      throw ProblemException.missing("namespace " + namespace);
    }
    List<Document> documents = DefinitionBodies.readAll(apiRequest, body, before);
    Change.Define change =
        PoolRoutes.requirePools(
            ProposedDefinitions.judge(namespace, before, documents, body.terms()), apiRequest);
    Namespace after;
    if (body.isDryRun()) {
      after =
          requireNonNull(
              apiRequest.changes().rehearse(change, catalog).namespaces().get(namespace));
    } else {
      apiRequest.change(change);
      after = apiRequest.definitions();
    }
    var byKind = new LinkedHashMap<String, List<DefinitionView>>();
    for (Document.Kind kind : Document.Kind.values()) {
      byKind.put(kind.plural(), views(documents, kind, after));
    }
    return ApiAnswer.ok(
        new View(
            byKind,
            changes(change, before),
            adopted(change, before),
            AlertRoutes.warnings(newlyRouted(change, before), after),
            olderRequests(reshaped(documents, before), after),
            notEarly(documents, after, new NotEarlyReads(apiRequest.coordinator(), namespace))));
  }

  private static List<Difference> changes(Change.Define change, Namespace before) {
    var fates = new TreeMap<DefinitionId, Fate>();
    change
        .differing(before)
        .forEach(id -> fates.put(id, before.current(id) == null ? Fate.CREATED : Fate.CHANGED));
    change.deleted().forEach(id -> fates.put(id, Fate.DELETED));
    return fates.entrySet().stream()
        .map(it -> new Difference(it.getKey().kind(), it.getKey().name(), it.getValue()))
        .toList();
  }

  /**
   * The runbooks of its triggers, where either differs, so that no warning comes with each apply.
   */
  private static Stream<String> newlyRouted(Change.Define change, Namespace before) {
    Set<DefinitionId> differing = Set.copyOf(change.differing(before));
    return change.newTriggers().stream()
        .filter(
            put ->
                differing.contains(DefinitionId.parse(put.id()))
                    || differing.contains(new DefinitionId(Document.Kind.RUNBOOK, put.runbook())))
        .map(Change.PutTrigger::runbook);
  }

  private static List<Adoption> adopted(Change.Define change, Namespace before) {
    return Stream.ofNullable(change.claim())
        .flatMap(claim -> claim.adopted(before, change.sources().keySet()).stream())
        .map(id -> new Adoption(id.kind(), id.name(), before.ownerOf(id)))
        .toList();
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
        .map(document -> DefinitionView.current(document.id(), in))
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
