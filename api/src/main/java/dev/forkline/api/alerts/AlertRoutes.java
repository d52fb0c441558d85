package dev.forkline.api.alerts;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.CatalogLimits;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.PendingSource;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.Route;
import dev.forkline.runbook.route.Trigger;
import dev.forkline.runbook.tool.KnownTools;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Shows and replaces a namespace's list of routes that have no names. */
public final class AlertRoutes {
  private AlertRoutes() {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(Map.of("routes", apiRequest.definitions().alertRoutes()));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    List<AlertRoute> routes =
        apiRequest.body().only("routes").objects("routes", CatalogLimits.MAX_TRIGGERS).stream()
            .map(route -> checked(route, read(route), apiRequest.definitions()))
            .toList();
    apiRequest.change(new Change.PutAlertRoutes(apiRequest.namespace(), routes));
    List<String> warnings =
        warnings(routes.stream().map(AlertRoute::runbook), apiRequest.definitions());
    return ApiAnswer.ok(
        warnings.isEmpty()
            ? Map.of("routes", routes)
            : Map.of("routes", routes, "warnings", warnings));
  }

  static Mode modeOf(Route route) {
    return Mode.valueOf(route.mode().toUpperCase(Locale.ROOT));
  }

  /** No person waits for an alert's workflow, and a firing is not run again when that fails. */
  public static List<String> warnings(Stream<String> routedRunbooks, Namespace definitions) {
    return routedRunbooks
        .distinct()
        .filter(
            name ->
                runbook(name, definitions)
                    .filter(it -> it.onFailure() == null && it.onEnd() == null)
                    .isPresent())
        .map(
            "Runbook %s has no on_failure. If an alert's workflow fails, nobody is told, and the firing is not run again."
                ::formatted)
        .toList();
  }

  private static Optional<Runbook> runbook(String name, Namespace definitions) {
    return Optional.ofNullable(definitions.runbooks().get(name))
        .map(entry -> Runbook.of(entry.current().source()));
  }

  private static AlertRoute read(RequestFields route) {
    route.only("match", "runbook", "input", "labels", "mode", "priority", "prepare", "on_resolved");
    Map<String, String> labels = route.texts("labels");
    return new AlertRoute(
        route.texts("match"),
        route.text("runbook", Names.NAME),
        route.has("input") ? route.texts("input") : null,
        route.choice("mode", Mode.SPECULATIVE),
        route.choice("priority", Priority.NORMAL).recorded(),
        route.has("prepare") ? source(route.object("prepare")) : null,
        labels.isEmpty() ? null : labels,
        route.has("on_resolved") ? route.text("on_resolved") : null);
  }

  private static PendingSource source(RequestFields prepare) {
    prepare.only("tool", "ahead", "labels");
    return new PendingSource(
        prepare.text("tool", Names.NAME),
        prepare.has("ahead") ? prepare.text("ahead") : Route.MAX_AHEAD_MILLIS / 1000 + "s",
        prepare.texts("labels"));
  }

  /** Refuses what no alert could start, or no firing adopt. The catalog judges the rest. */
  private static AlertRoute checked(RequestFields text, AlertRoute route, Namespace definitions) {
    Json document = route.document();
    List<Mistake> mistakes = Trigger.check(document.tree());
    Runbook runbook = runbook(route.runbook(), definitions).orElse(null);
    if (mistakes.isEmpty() && runbook != null) {
      var tools = new KnownTools(definitions.effects(), definitions.tools().keySet(), true);
      mistakes = Trigger.of(document).misfits(runbook, tools);
    }
    if (!mistakes.isEmpty()) {
      Mistake first = mistakes.getFirst();
      throw text.wrong(
          first.at().toString().substring(1).replace('/', '.'),
          "does not fit: " + first.cause() + " " + first.fix().replaceFirst("\\.$", ""));
    }
    return route;
  }
}
