package dev.forkline.api.alerts;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.PendingSource;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Tool;
import dev.forkline.runbook.ToolEffect;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Shows and replaces a namespace's alert routes. */
public final class AlertRoutes {
  private static final int MAX_ROUTES = 1_000;

  /** Half of a preparation's life. The rest is for an alert that is delivered late. */
  static final long MAX_AHEAD_MILLIS = 30_000;

  private static final long MIN_AHEAD_MILLIS = 1_000;

  private AlertRoutes() {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(Map.of("routes", apiRequest.definitions().alertRoutes()));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    List<AlertRoute> routes =
        apiRequest.body().only("routes").objects("routes", MAX_ROUTES).stream()
            .map(route -> checked(route, read(route), apiRequest.definitions()))
            .toList();
    apiRequest.change(new Change.PutAlertRoutes(apiRequest.namespace(), routes));
    List<String> warnings = warnings(routes, apiRequest.definitions());
    return ApiAnswer.ok(
        warnings.isEmpty()
            ? Map.of("routes", routes)
            : Map.of("routes", routes, "warnings", warnings));
  }

  /** Refuses a new version of a runbook that a route which works today could no longer start. */
  public static void requireFit(String name, Json source, Namespace definitions) {
    for (AlertRoute route : definitions.alertRoutes()) {
      if (route.runbook().equals(name) && lacksSignal(route, Runbook.of(source))) {
        throw new ProblemException(
            409,
            "An alert route's on_resolved names its signal %s. Change the route first."
                .formatted(route.onResolved()));
      }
      String misfit =
          route.runbook().equals(name) ? new RouteInput(route, Runbook.of(source)).misfit() : null;
      if (misfit != null
          && runbook(name, definitions)
              .filter(stored -> new RouteInput(route, stored).misfit() == null)
              .isPresent()) {
        throw new ProblemException(
            409,
            "An alert route would start nothing, since %s. Change the route first, or define this runbook under a new name and point the route at that."
                .formatted(misfit));
      }
    }
  }

  /** No person waits for an alert's workflow, and a firing is not run again when that fails. */
  private static List<String> warnings(List<AlertRoute> routes, Namespace definitions) {
    return routes.stream()
        .map(AlertRoute::runbook)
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

  private static boolean lacksSignal(AlertRoute route, Runbook runbook) {
    return route.onResolved() != null && runbook.signal(route.onResolved()) == null;
  }

  private static Optional<Runbook> runbook(String name, Namespace definitions) {
    return Optional.ofNullable(definitions.runbooks().get(name))
        .map(entry -> Runbook.of(entry.current().source()));
  }

  private static AlertRoute read(RequestFields route) {
    route.only("match", "runbook", "input", "labels", "mode", "priority", "prepare", "on_resolved");
    Map<String, String> input = route.texts("input");
    input.forEach(
        (field, part) -> {
          if (!RouteInput.PART.matcher(part).matches()) {
            throw route.wrong(
                "input." + field,
                "must name a part of the alert, such as labels.service, annotations or startsAt");
          }
        });
    return new AlertRoute(
        route.texts("match"),
        route.text("runbook", Names.NAME),
        route.has("input") ? input : null,
        route.choice("mode", Mode.SPECULATIVE),
        route.choice("priority", Priority.NORMAL).recorded(),
        route.has("prepare") ? source(route.object("prepare")) : null,
        RouteLabels.read(route),
        route.has("on_resolved") ? route.text("on_resolved") : null);
  }

  private static PendingSource source(RequestFields prepare) {
    prepare.only("tool", "ahead", "labels");
    long ahead = prepare.has("ahead") ? prepare.durationMillis("ahead") : MAX_AHEAD_MILLIS;
    if (ahead < MIN_AHEAD_MILLIS || ahead > MAX_AHEAD_MILLIS) {
      throw prepare.wrong("ahead", "must be from 1s to 30s");
    }
    return new PendingSource(
        prepare.text("tool", Names.NAME),
        prepare.has("ahead") ? prepare.text("ahead") : ahead / 1000 + "s",
        prepare.texts("labels"));
  }

  /** Refuses what no alert could start, or no firing adopt. The catalog judges the rest. */
  private static AlertRoute checked(RequestFields text, AlertRoute route, Namespace definitions) {
    Runbook runbook = runbook(route.runbook(), definitions).orElse(null);
    if (runbook == null) {
      return route;
    }
    RouteLabels.check(text, route, runbook);
    var filling = new RouteInput(route, runbook);
    String misfit = filling.misfit();
    if (misfit != null) {
      throw text.wrong("input", "does not fit: " + misfit);
    }
    if (lacksSignal(route, runbook)) {
      throw text.wrong("on_resolved", "must name a signal step of runbook " + route.runbook());
    }
    if (route.prepare() == null) {
      return route;
    }
    Tool tool = definitions.tool(route.prepare().tool());
    if (tool == null || tool.effect() == ToolEffect.WRITE) {
      throw text.wrong("prepare.tool", "must name a read tool that lists Prometheus's rules");
    }
    if (!runbook.mayBePrepared()) {
      throw text.wrong("prepare", "needs `prepare: true` in runbook " + route.runbook());
    }
    if (route.mode() == Mode.SERIAL) {
      throw text.wrong("prepare", "has no effect in serial mode");
    }
    if (!filling.isKnownWhilePending()) {
      throw text.wrong(
          "input", "must take only labels and annotations, since a pending alert has nothing else");
    }
    return route;
  }
}
