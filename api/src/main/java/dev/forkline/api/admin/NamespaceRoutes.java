package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.Caller;
import dev.forkline.api.http.CatalogAccess;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Grant;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.TokenTable;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Makes, lists and deletes namespaces. */
public final class NamespaceRoutes {
  private NamespaceRoutes() {}

  /** {@code format} is the cluster's, which a namespace's token has no other way to learn. */
  private record View(String name, int tools, int runbooks, int format) {
    static View of(String name, CatalogState catalog, ApiRequest apiRequest) {
      if (!catalog.namespaces().containsKey(name)) {
        throw ProblemException.missing("namespace " + name);
      }
      Namespace.Size size = catalog.volumes().sizeOf(name);
      int format = apiRequest.coordinator().catalog().format();
      return new View(name, size.tools(), size.runbooks(), format);
    }
  }

  public static ApiAnswer list(ApiRequest apiRequest) {
    CatalogState catalog = apiRequest.catalog();
    Predicate<String> readable = readableBy(apiRequest.caller(), catalog.tokenTable());
    return NamePages.answer(
        apiRequest.query(),
        "namespaces",
        ApiLimits.MAX_PAGE_ITEMS,
        after ->
            catalog.volumes().keySet().tailSet(after, false).stream()
                .filter(readable)
                .map(name -> View.of(name, catalog, apiRequest)),
        View::name);
  }

  private static Predicate<String> readableBy(Caller caller, TokenTable tokens) {
    Set<Optional<String>> places =
        (caller.isPerson() ? Grant.heldAnywhere(caller.groups(), tokens) : caller.rights().stream())
            .filter(right -> right.role().includes(Role.READ) && !right.awaitsKeeping())
            .map(right -> Optional.ofNullable(right.namespace()))
            .collect(Collectors.toSet());
    return name -> places.contains(Optional.<String>empty()) || places.contains(Optional.of(name));
  }

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(View.of(apiRequest.namespace(), apiRequest.catalog(), apiRequest));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    apiRequest.body().only();
    boolean created = apiRequest.change(new Change.PutNamespace(apiRequest.namespace()));
    return ApiAnswer.put(
        created, View.of(apiRequest.namespace(), apiRequest.catalog(), apiRequest));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    Caller by = apiRequest.caller();
    String command = apiRequest.changes().id();
    CatalogAccess.accepted(
        apiRequest
            .coordinator()
            .deleteNamespace(apiRequest.namespace(), by.name(), by.credential(), command)
            .join());
    return ApiAnswer.NO_CONTENT;
  }
}
