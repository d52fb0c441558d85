package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Runbook;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes Alertmanager's deliveries. It answers 200 only when each of their workflows is durable. */
public final class Webhook {
  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);
  private static final int MAX_ALERTS = 10_000;
  private static final int AT_ONCE = 200;

  private final AlertMemory memory;
  private final Tracing tracing;

  public Webhook(AlertMemory memory, Tracing tracing) {
    this.memory = memory;
    this.tracing = tracing;
  }

  private enum Result {
    STARTED,
    REPEAT,
    RESOLVED,
    NO_ROUTE
  }

  private record Row(String fingerprint, Result result, @Nullable String workflow) {}

  public Answer receive(Exchange exchange) {
    List<Alert> alerts =
        exchange.body().objects("alerts", MAX_ALERTS).stream().map(Alert::read).toList();
    // Not necessarily current: an alert should not wait for an election in the metadata group.
    List<AlertRoute> routes =
        requireNonNull(
                exchange.coordinator().catalog().state().namespaces().get(exchange.namespace()))
            .alertRoutes();
    var refusals = new CopyOnWriteArrayList<String>();
    List<Row> rows =
        alerts.stream()
            .gather(
                Gatherers.mapConcurrent(AT_ONCE, alert -> take(exchange, routes, alert, refusals)))
            .toList();
    if (!refusals.isEmpty()) {
      // Alertmanager logs this, and sends the group again at its next interval.
      String detail =
          "%d of %d alerts could not start their runbook. Fix the route's input, or the runbook's. %s"
              .formatted(refusals.size(), alerts.size(), refusals.getFirst());
      LOG.warn(
          "{} alerts in namespace {} do not fit their runbook's input. Alertmanager's log says why.",
          refusals.size(),
          exchange.namespace());
      throw ProblemException.invalid(detail);
    }
    return Answer.ok(Map.of("alerts", rows));
  }

  private Row take(Exchange exchange, List<AlertRoute> routes, Alert alert, List<String> refusals) {
    if (!alert.firing()) {
      return new Row(alert.fingerprint(), Result.RESOLVED, null);
    }
    AlertRoute route =
        routes.stream().filter(each -> each.matches(alert.labels())).findFirst().orElse(null);
    if (route == null) {
      return new Row(alert.fingerprint(), Result.NO_ROUTE, null);
    }
    var key = new WorkflowKey(exchange.namespace(), alert.workflowId(route.runbook()));
    boolean started = false;
    try {
      started = !memory.knows(key) && start(exchange, key, route, alert);
      memory.heard(key);
    } catch (IllegalArgumentException e) {
      refusals.add(
          "Alert " + alert.fingerprint() + ", runbook " + route.runbook() + ": " + e.getMessage());
    }
    return new Row(alert.fingerprint(), started ? Result.STARTED : Result.REPEAT, key.id());
  }

  /** Returns whether the workflow is new. */
  private boolean start(Exchange exchange, WorkflowKey key, AlertRoute route, Alert alert) {
    Program program = exchange.coordinator().catalog().program(key.namespace(), route.runbook());
    if (program == null) {
      throw new ProblemException(503, "The alert routes have just changed. Ask again.");
    }
    var submit =
        new Request.Submit(
            key,
            route.runbook(),
            alert.input(route, Runbook.of(program.runbook()).inputNames()),
            route.mode(),
            false,
            exchange.token().name(),
            tracing.begin(key, exchange.header("traceparent")));
    return switch (exchange.coordinator().ask(submit).join()) {
      case Reply.Found found -> found.created();
      // The same firing with other annotations is a different request under the same id.
      case Reply.Refused(var cause, _) when cause == Reply.Cause.CONFLICT -> false;
      case Reply.Refused(var cause, var message) when cause == Reply.Cause.INVALID ->
          throw new IllegalArgumentException(message);
      // Alertmanager retries a 503, and would drop the delivery on a 429.
      case Reply.Refused(_, var message) -> throw new ProblemException(503, message);
      case Reply.Expired _, Reply.Elsewhere _ -> false;
    };
  }
}
