package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Makes and lists namespaces. */
public final class Namespaces {
  private Namespaces() {}

  private record View(String name, int tools, int runbooks) {
    static View of(String name, Namespace namespace) {
      return new View(name, namespace.tools().size(), namespace.runbooks().size());
    }
  }

  public static Answer list(Exchange exchange) {
    String own = exchange.token().namespace();
    List<View> visible =
        new TreeMap<>(exchange.catalog().namespaces())
            .entrySet().stream()
                .filter(entry -> own == null || own.equals(entry.getKey()))
                .map(entry -> View.of(entry.getKey(), entry.getValue()))
                .toList();
    return Answer.ok(Map.of("namespaces", visible));
  }

  public static Answer get(Exchange exchange) {
    return Answer.ok(View.of(exchange.namespace(), exchange.definitions()));
  }

  public static Answer put(Exchange exchange) {
    exchange.body().only();
    boolean created = exchange.change(new Change.PutNamespace(exchange.namespace()));
    return Answer.put(created, View.of(exchange.namespace(), exchange.definitions()));
  }
}
