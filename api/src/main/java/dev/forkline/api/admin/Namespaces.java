package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.Catalogs;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;

/** Makes, lists and deletes namespaces. */
public final class Namespaces {
  private Namespaces() {}

  /** {@code format} is the cluster's, which a namespace's token has no other way to learn. */
  private record View(String name, int tools, int runbooks, int format) {
    static View of(String name, CatalogState catalog, Exchange exchange) {
      if (!catalog.namespaces().containsKey(name)) {
        throw ProblemException.missing("namespace " + name);
      }
      Namespace.Size size = catalog.volumes().sizeOf(name);
      int format = exchange.coordinator().catalog().format();
      return new View(name, size.tools(), size.runbooks(), format);
    }
  }

  public static Answer list(Exchange exchange) {
    String own = exchange.token().namespace();
    CatalogState catalog = exchange.catalog();
    return NamePages.answer(
        exchange.query(),
        "namespaces",
        ApiLimits.MAX_PAGE_ITEMS,
        after ->
            catalog.volumes().keySet().tailSet(after, false).stream()
                .filter(name -> own == null || own.equals(name))
                .map(name -> View.of(name, catalog, exchange)),
        View::name);
  }

  public static Answer get(Exchange exchange) {
    return Answer.ok(View.of(exchange.namespace(), exchange.catalog(), exchange));
  }

  public static Answer put(Exchange exchange) {
    exchange.body().only();
    boolean created = exchange.change(new Change.PutNamespace(exchange.namespace()));
    return Answer.put(created, View.of(exchange.namespace(), exchange.catalog(), exchange));
  }

  public static Answer delete(Exchange exchange) {
    String by = exchange.token().name();
    String command = exchange.changes().id();
    Catalogs.accepted(
        exchange.coordinator().deleteNamespace(exchange.namespace(), by, command).join());
    return Answer.NO_CONTENT;
  }
}
