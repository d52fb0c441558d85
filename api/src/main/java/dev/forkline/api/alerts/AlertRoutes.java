package dev.forkline.api.alerts;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.core.state.Mode;
import dev.forkline.core.state.Priority;
import dev.forkline.runbook.Names;
import java.util.List;
import java.util.Map;

/** Shows and replaces a namespace's alert routes. */
public final class AlertRoutes {
  private static final int MAX_ROUTES = 1_000;

  private AlertRoutes() {}

  public static Answer get(Exchange exchange) {
    return Answer.ok(Map.of("routes", exchange.definitions().alertRoutes()));
  }

  public static Answer put(Exchange exchange) {
    List<AlertRoute> routes =
        exchange.body().only("routes").objects("routes", MAX_ROUTES).stream()
            .map(AlertRoutes::read)
            .toList();
    exchange.change(new Change.PutAlertRoutes(exchange.namespace(), routes));
    return Answer.ok(Map.of("routes", routes));
  }

  private static AlertRoute read(Fields route) {
    route.only("match", "runbook", "input", "mode", "priority");
    Map<String, String> input = route.texts("input");
    input.forEach(
        (field, part) -> {
          if (!Alert.PART.matcher(part).matches()) {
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
        route.choice("priority", Priority.NORMAL).recorded());
  }
}
