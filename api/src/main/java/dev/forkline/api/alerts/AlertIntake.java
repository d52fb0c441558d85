package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.alerts.AlertResults.Outcome;
import dev.forkline.api.alerts.AlertResults.Result;
import dev.forkline.api.alerts.AlertResults.Taken;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.Coordinator;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.RunbookVersion;
import dev.forkline.core.protocol.Particulars;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.Dialect;
import dev.forkline.runbook.layout.InvalidInputException;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.route.Route;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Starts the workflows of the alerts that one token has sent to a namespace. It blocks. */
record AlertIntake(
    Coordinator coordinator,
    CatalogAlerts catalogAlerts,
    Tracing tracing,
    String namespace,
    Supplier<List<Route>> routes,
    String by,
    @Nullable String traceParent) {
  /** A larger alert is not stored, so its workflow is never put off. */
  private static final int MAX_KEPT_BYTES = 32 << 10;

  private static final String JUST_CHANGED = "Its route or runbook has just changed. Ask again.";

  /** An input, and the version of the runbook that it was filled for. */
  private record Filled(Json input, int version) {}

  /** {@code text} is the alert as it was delivered. */
  Outcome take(Alert alert, JsonNode text) {
    var memory = new AlertMemory(coordinator, catalogAlerts, namespace, alert);
    if (!alert.firing()) {
      return new Taken(alert.fingerprint(), Result.RESOLVED, resolve(memory, alert, text));
    }
    Route route = route(alert);
    if (route == null) {
      return new Taken(alert.fingerprint(), Result.NO_ROUTE, null);
    }
    Firing firing = memory.fires(null);
    if (firing.awaited() != null && !firing.holdsDelivery()) {
      fill(route, alert); // Later, nobody could be told that it does not fit.
      Json kept = Json.of(text);
      firing = kept.size() > MAX_KEPT_BYTES ? firing : memory.fires(new Firing.Delivery(kept, by));
    }
    return firing.awaited() != null && firing.holdsDelivery()
        ? new Taken(alert.fingerprint(), Result.DEFERRED, null)
        : respond(memory, firing, route, alert);
  }

  /** Returns the workflow that took the resolved alert as a signal, if any did. */
  private @Nullable String resolve(AlertMemory memory, Alert alert, JsonNode text) {
    // Even with no route now, or its relapse could pass for a repeat.
    Firing latest = memory.resolved();
    Route route = route(alert);
    if (route == null || route.onResolved() == null) {
      return null;
    }
    if (latest != null && latest.hasEnded() && latest.holdsDelivery()) {
      // If it started only after this notice, its workflow would wait for one that never comes.
      takeDeferred(coordinator, catalogAlerts, tracing, routes, latest);
      latest = memory.resolved();
    }
    return new ResolvedSignal(coordinator, namespace, alert, route.runbook(), route.onResolved())
        .send(latest, text);
  }

  /**
   * Starts a deferred firing's workflow. If it cannot, it names the earlier one, which ends the
   * tries.
   */
  static void takeDeferred(
      Coordinator coordinator,
      CatalogAlerts catalogAlerts,
      Tracing tracing,
      Supplier<List<Route>> routes,
      Firing firing) {
    Firing.Deferral wait = requireNonNull(firing.deferral());
    Firing.Delivery delivery = requireNonNull(wait.delivery());
    String namespace = firing.alert().namespace();
    new AlertIntake(coordinator, catalogAlerts, tracing, namespace, routes, delivery.by(), null)
        .takeDeferred(
            firing, wait, Alert.read(RequestFields.of("alerts[]", delivery.alert().tree())));
  }

  private void takeDeferred(Firing firing, Firing.Deferral wait, Alert alert) {
    var memory = new AlertMemory(coordinator, catalogAlerts, namespace, alert);
    Route route = route(alert);
    try {
      if (route == null) {
        throw new IllegalArgumentException("no route matches it");
      }
      respond(memory, firing, route, alert);
    } catch (IllegalArgumentException unfit) {
      LoggerFactory.getLogger(AlertIntake.class)
          .warn(
              "In namespace {}, deferred alert {} starts nothing: {}",
              namespace,
              alert.fingerprint(),
              unfit.getMessage());
      memory.answered(firing, wait.earlier());
    }
  }

  private Outcome respond(AlertMemory memory, Firing firing, Route route, Alert alert) {
    AlertMemory.Known known = memory.recall(firing);
    Firing.Response response = known.response();
    if (response != null && settles(response, route)) {
      return repeat(alert, firing, response.workflow());
    }
    if (response == null && firing.answeredEarlier(alert.startsAt())) {
      return new Taken(alert.fingerprint(), Result.REPEAT, null);
    }
    // An alert that cannot start must not choose an id, which the next route's workflow would get.
    Filled filled = fill(route, alert);
    String id = memory.choose(known, route.runbook());
    var key = new WorkflowKey(namespace, id);
    if (start(key, route, alert, filled, known.possibleRepeat())) {
      memory.answered(firing, new Firing.Response(route.runbook(), id, Status.RUNNING));
      return new Taken(alert.fingerprint(), Result.STARTED, id);
    }
    // Another delivery came first, perhaps with another runbook.
    AlertWorkflowState fate = memory.fate(id);
    if (fate != null) {
      memory.answered(firing, fate.asResponse(id));
    }
    return repeat(alert, firing, id);
  }

  /**
   * The shard let it through as owed a workflow. That workflow's page says nothing of a relapse.
   */
  private static Outcome repeat(Alert alert, Firing firing, String workflow) {
    return firing.hasEnded() && firing.response() == null
        ? new AlertResults.Postponed("The alert has resolved. If it still fires, send it again.")
        : new Taken(alert.fingerprint(), Result.REPEAT, workflow);
  }

  /** Only another runbook follows a workflow, and only one that has failed. */
  private static boolean settles(Firing.Response response, Route route) {
    return response.runbook().equals(route.runbook()) || response.status() != Status.FAILED;
  }

  /** By a catalog that is behind, "no route" would be taken for delivered, and lose the page. */
  private @Nullable Route route(Alert alert) {
    return routes.get().stream()
        .filter(each -> each.matches(alert.labels()))
        .findFirst()
        .orElse(null);
  }

  private Filled fill(Route route, Alert alert) {
    RunbookVersion.Fit latest = coordinator.catalog().latestVersion(namespace, route.runbook());
    // Otherwise the route could be judged with a runbook that was applied with its successor.
    if (latest == null || !route.equals(route(alert))) {
      throw new ProblemException(503, JUST_CHANGED);
    }
    Runbook runbook = Runbook.of(latest.program().runbook());
    Json input = route.input().of(alert, runbook);
    try {
      runbook.admit(input, Dialect.REVISED);
    } catch (InvalidInputException unfit) {
      throw new IllegalArgumentException(
          "runbook " + route.runbook() + ": " + unfit.getMessage(), unfit);
    }
    return new Filled(input, latest.number());
  }

  /** Returns whether the workflow is new. */
  private boolean start(
      WorkflowKey key, Route route, Alert alert, Filled filled, boolean possibleRepeat) {
    // A later version may mean something else by the same input.
    Integer version = coordinator.format() < Formats.SIXTH ? null : filled.version();
    var submit =
        new Request.Submit(
                key,
                route.runbook(),
                filled.input(),
                AlertRoutes.modeOf(route),
                false,
                by,
                tracing.begin(key, traceParent))
            .withPriority(Priority.valueOf(route.priority().toUpperCase(Locale.ROOT)))
            .with(new Particulars(route.labelsFor(alert), true, version, false));
    if (possibleRepeat) {
      submit = submit.asPossibleRepeat();
    }
    submit = submit.withHandover(AlertPreparations.claim(coordinator, route, alert, submit));
    return switch (coordinator.ask(submit).join()) {
      case Reply.Found found -> found.created();
      // The same firing with other annotations is a different request under the same id.
      case Reply.Refused(var cause, _) when cause == Reply.Cause.CONFLICT -> false;
      case Reply.Refused(var cause, _) when cause == Reply.Cause.FORBIDDEN ->
          throw new ProblemException(503, JUST_CHANGED);
      // This node has found the input fit, so a leader that does not has other definitions.
      case Reply.Refused(_, var message) -> throw new ProblemException(503, message);
      default -> false;
    };
  }
}
