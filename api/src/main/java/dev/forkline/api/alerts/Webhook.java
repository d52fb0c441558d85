package dev.forkline.api.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.alerts.AlertResults.Outcome;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.observe.Tracing;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes Alertmanager's deliveries. It answers 200 only when each of their workflows is durable, and
 * what goes wrong for one alert keeps no other from starting.
 */
public final class Webhook {
  /** About what a delivery's parser and thread cost. */
  private static final long STREAM_BYTES = 24 << 10;

  /** About what an alert costs while it waits for a leader, beside its text. */
  private static final long THREAD_BYTES = 8 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Webhook.class);

  private final CatalogAlerts catalogAlerts = new CatalogAlerts();
  private final Tracing tracing;

  public Webhook(Tracing tracing) {
    this.tracing = tracing;
  }

  public ApiAnswer receive(ApiRequest apiRequest) {
    var results = new AlertResults();
    apiRequest.hold(STREAM_BYTES);
    var counted = new AtomicLong();
    long truncated =
        AlertStream.read(
            apiRequest.upload(),
            apiRequest.definitions().alertRoutes().stream().anyMatch(it -> it.onResolved() != null),
            batch -> {
              apiRequest.readmit(); // One delivery can go on for ever.
              long needed = batch.size() * THREAD_BYTES + results.bytes();
              apiRequest.hold(needed - counted.getAndAccumulate(needed, Math::max));
              batch.stream()
                  .gather(
                      Gatherers.mapConcurrent(
                          AlertStream.BATCH_ALERTS, alert -> outcome(apiRequest, alert)))
                  .forEach(results::add);
            });
    if (truncated > 0) {
      String warning =
          "Alertmanager left %d alerts out of a delivery (truncatedAlerts), so they start nothing. Remove max_alerts from its webhook."
              .formatted(truncated);
      LOG.warn("In namespace {}: {}", apiRequest.namespace(), warning);
      results.warn(warning);
    }
    return results.answer();
  }

  private Outcome outcome(ApiRequest apiRequest, JsonNode text) {
    if (text.equals(AlertStream.TOO_LARGE)) {
      return new AlertResults.Unfit("An alert may have at most 15 MiB and 50,000 labels.");
    }
    Alert alert;
    try {
      alert = Alert.read(RequestFields.of("alerts[]", text));
    } catch (ProblemException malformed) {
      return new AlertResults.Unfit(malformed.detail());
    }
    try {
<<<<<<< HEAD
      return intake(apiRequest).take(alert, text);
||||||| 60528240 (Set the unreleased features and speed work aside)
      return take(apiRequest, alert);
=======
      return take(apiRequest, alert, text);
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
    } catch (IllegalArgumentException unfit) {
      return new AlertResults.Unfit("Alert " + alert.fingerprint() + ": " + unfit.getMessage());
    } catch (ProblemException | CompletionException failure) {
      ProblemException busy = ProblemException.behind(failure);
      if (busy == null) {
        throw failure;
      }
      return new AlertResults.Postponed(busy.detail());
    }
  }

<<<<<<< HEAD
  private AlertIntake intake(ApiRequest apiRequest) {
    return new AlertIntake(
        apiRequest.coordinator(),
        catalogAlerts,
        tracing,
        apiRequest.namespace(),
        () -> apiRequest.definitions().alertRoutes(),
        apiRequest.token().name(),
        apiRequest.header("traceparent"));
||||||| 60528240 (Set the unreleased features and speed work aside)
  private Outcome take(ApiRequest apiRequest, Alert alert) {
    AlertRoute route = route(apiRequest, alert);
    if (route == null) {
      return new Taken(
          alert.fingerprint(), alert.firing() ? Result.NO_ROUTE : Result.RESOLVED, null);
    }
    var memory =
        new AlertMemory(apiRequest.coordinator(), catalogAlerts, apiRequest.namespace(), alert);
    if (!alert.firing()) {
      memory.resolved();
      return new Taken(alert.fingerprint(), Result.RESOLVED, null);
    }
    AlertMemory.Known known = memory.fires();
    Firing firing = known.firing();
    Firing.Response response = known.response();
    if (response != null && settles(response, route)) {
      return repeat(alert, firing, response.workflow());
    }
    if (response == null && firing.answeredEarlier(alert.startsAt())) {
      return new Taken(alert.fingerprint(), Result.REPEAT, null);
    }
    // An alert that cannot start must not choose an id, which the next route's workflow would get.
    Json input = input(apiRequest, route, alert);
    String id = memory.choose(known, route.runbook());
    var key = new WorkflowKey(apiRequest.namespace(), id);
    if (start(apiRequest, key, route, alert, input, known.possibleRepeat())) {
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
  private static boolean settles(Firing.Response response, AlertRoute route) {
    return response.runbook().equals(route.runbook()) || response.status() != Status.FAILED;
  }

  /** By a catalog that is behind, "no route" would be taken for delivered, and lose the page. */
  private static @Nullable AlertRoute route(ApiRequest apiRequest, Alert alert) {
    return apiRequest.definitions().alertRoutes().stream()
        .filter(each -> each.matches(alert.labels()))
        .findFirst()
        .orElse(null);
  }

  private static Json input(ApiRequest apiRequest, AlertRoute route, Alert alert) {
    var catalog = apiRequest.coordinator().catalog();
    Program program = catalog.program(apiRequest.namespace(), route.runbook());
    if (program == null) {
      throw new ProblemException(503, "The alert routes have just changed. Ask again.");
    }
    Runbook runbook = Runbook.of(program.runbook());
    Json input = new RouteInput(route, runbook).of(alert);
    try {
      runbook.admit(input, Dialect.REVISED);
    } catch (InvalidInputException unfit) {
      throw unfit(route, String.valueOf(unfit.getMessage()));
    }
    return input;
  }

  private static IllegalArgumentException unfit(AlertRoute route, String reason) {
    return new IllegalArgumentException("runbook " + route.runbook() + ": " + reason);
  }

  /** Returns whether the workflow is new. */
  private boolean start(
      ApiRequest apiRequest,
      WorkflowKey key,
      AlertRoute route,
      Alert alert,
      Json input,
      boolean possibleRepeat) {
    var submit =
        new Request.Submit(
                key,
                route.runbook(),
                input,
                route.mode(),
                false,
                apiRequest.token().name(),
                tracing.begin(key, apiRequest.header("traceparent")))
            .withPriority(Priority.of(route.priority()));
    if (possibleRepeat) {
      submit = submit.asPossibleRepeat();
    }
    submit =
        submit.withHandover(
            AlertPreparations.claim(apiRequest.coordinator(), route, alert, submit));
    return switch (apiRequest.coordinator().ask(submit).join()) {
      case Reply.Found found -> found.created();
      // The same firing with other annotations is a different request under the same id.
      case Reply.Refused(var cause, _) when cause == Reply.Cause.CONFLICT -> false;
      case Reply.Refused(var cause, var message) when cause == Reply.Cause.INVALID ->
          throw unfit(route, message);
      case Reply.Refused(_, var message) -> throw new ProblemException(503, message);
      default -> false;
    };
=======
  private Outcome take(ApiRequest apiRequest, Alert alert, JsonNode text) {
    AlertRoute route = route(apiRequest, alert);
    if (route == null) {
      return new Taken(
          alert.fingerprint(), alert.firing() ? Result.NO_ROUTE : Result.RESOLVED, null);
    }
    var memory =
        new AlertMemory(apiRequest.coordinator(), catalogAlerts, apiRequest.namespace(), alert);
    if (!alert.firing()) {
      Firing latest = memory.resolved();
      String signalled =
          route.onResolved() == null
              ? null
              : new ResolvedSignal(apiRequest, alert, route.runbook(), route.onResolved())
                  .send(latest, text);
      return new Taken(alert.fingerprint(), Result.RESOLVED, signalled);
    }
    AlertMemory.Known known = memory.fires();
    Firing firing = known.firing();
    Firing.Response response = known.response();
    if (response != null && settles(response, route)) {
      return repeat(alert, firing, response.workflow());
    }
    if (response == null && firing.answeredEarlier(alert.startsAt())) {
      return new Taken(alert.fingerprint(), Result.REPEAT, null);
    }
    // An alert that cannot start must not choose an id, which the next route's workflow would get.
    Json input = input(apiRequest, route, alert);
    String id = memory.choose(known, route.runbook());
    var key = new WorkflowKey(apiRequest.namespace(), id);
    if (start(apiRequest, key, route, alert, input, known.possibleRepeat())) {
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
  private static boolean settles(Firing.Response response, AlertRoute route) {
    return response.runbook().equals(route.runbook()) || response.status() != Status.FAILED;
  }

  /** By a catalog that is behind, "no route" would be taken for delivered, and lose the page. */
  private static @Nullable AlertRoute route(ApiRequest apiRequest, Alert alert) {
    return apiRequest.definitions().alertRoutes().stream()
        .filter(each -> each.matches(alert.labels()))
        .findFirst()
        .orElse(null);
  }

  private static Json input(ApiRequest apiRequest, AlertRoute route, Alert alert) {
    var catalog = apiRequest.coordinator().catalog();
    Program program = catalog.program(apiRequest.namespace(), route.runbook());
    if (program == null) {
      throw new ProblemException(503, "The alert routes have just changed. Ask again.");
    }
    Runbook runbook = Runbook.of(program.runbook());
    Json input = new RouteInput(route, runbook).of(alert);
    try {
      runbook.admit(input, Dialect.REVISED);
    } catch (InvalidInputException unfit) {
      throw unfit(route, String.valueOf(unfit.getMessage()));
    }
    return input;
  }

  private static IllegalArgumentException unfit(AlertRoute route, String reason) {
    return new IllegalArgumentException("runbook " + route.runbook() + ": " + reason);
  }

  /** Returns whether the workflow is new. */
  private boolean start(
      ApiRequest apiRequest,
      WorkflowKey key,
      AlertRoute route,
      Alert alert,
      Json input,
      boolean possibleRepeat) {
    var submit =
        new Request.Submit(
                key,
                route.runbook(),
                input,
                route.mode(),
                false,
                apiRequest.token().name(),
                tracing.begin(key, apiRequest.header("traceparent")))
            .withPriority(Priority.of(route.priority()))
            .with(RouteLabels.of(route, alert));
    if (possibleRepeat) {
      submit = submit.asPossibleRepeat();
    }
    submit =
        submit.withHandover(
            AlertPreparations.claim(apiRequest.coordinator(), route, alert, submit));
    return switch (apiRequest.coordinator().ask(submit).join()) {
      case Reply.Found found -> found.created();
      // The same firing with other annotations is a different request under the same id.
      case Reply.Refused(var cause, _) when cause == Reply.Cause.CONFLICT -> false;
      case Reply.Refused(var cause, var message) when cause == Reply.Cause.INVALID ->
          throw unfit(route, message);
      case Reply.Refused(_, var message) -> throw new ProblemException(503, message);
      default -> false;
    };
>>>>>>> parent of 60528240 (Set the unreleased features and speed work aside)
  }
}
