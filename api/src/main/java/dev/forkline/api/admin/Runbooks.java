package dev.forkline.api.admin;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.file.Document;
import java.util.Map;
import java.util.TreeMap;

/** Defines, shows and deletes runbooks. */
public final class Runbooks {
  private Runbooks() {}

  public static Answer list(Exchange exchange) {
    return Answer.ok(
        Map.of(
            "runbooks",
            new TreeMap<>(exchange.definitions().runbooks())
                .entrySet().stream()
                    .map(runbook -> current(runbook.getKey(), runbook.getValue()).withoutDocument())
                    .toList()));
  }

  public static Answer get(Exchange exchange) {
    String name = exchange.path("name");
    Namespace.RunbookEntry runbook = find(exchange);
    Fields query = exchange.query();
    int wanted =
        query.has("version")
            ? query.integer("version", 1, Integer.MAX_VALUE)
            : runbook.current().version();
    return runbook.versions().stream()
        .filter(version -> version.version() == wanted)
        .map(version -> Answer.ok(DefinitionView.ofRunbook(name, runbook, version)))
        .findFirst()
        .orElseThrow(() -> ProblemException.missing("version " + wanted + " of runbook " + name));
  }

  public static Answer put(Exchange exchange) {
    Change.Define change = Sources.readOne(Document.Kind.RUNBOOK, exchange);
    boolean created = exchange.change(change.runbooks().getFirst());
    return Answer.put(created, current(exchange.path("name"), find(exchange)));
  }

  public static Answer delete(Exchange exchange) {
    exchange.change(new Change.DeleteRunbook(exchange.namespace(), exchange.path("name")));
    return Answer.NO_CONTENT;
  }

  private static DefinitionView current(String name, Namespace.RunbookEntry runbook) {
    return DefinitionView.ofRunbook(name, runbook, runbook.current());
  }

  private static Namespace.RunbookEntry find(Exchange exchange) {
    Namespace.RunbookEntry runbook = exchange.definitions().runbooks().get(exchange.path("name"));
    if (runbook == null) {
      throw ProblemException.missing("runbook " + exchange.path("name"));
    }
    return runbook;
  }
}
