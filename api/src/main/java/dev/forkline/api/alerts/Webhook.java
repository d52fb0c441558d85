package dev.forkline.api.alerts;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.alerts.AlertResults.Outcome;
import dev.forkline.api.alerts.AlertResults.Result;
import dev.forkline.api.alerts.AlertResults.Taken;
import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.catalog.AlertRoute;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.InvalidInputException;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.expression.Dialect;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Takes Alertmanager's deliveries. It answers 200 only when each of their workflows is durable, and
 * what goes wrong for one alert keeps no other from starting.
 */
public final class Webhook {
  /** About what a delivery's parser and thread cost. */
  private static final long STREAM_BYTES = 24 << 10;

  /** About what an alert costs while it waits for a leader, beside its text. */
  private static final long THREAD_BYTES = 8 << 10;

  private final CatalogAlerts catalogAlerts = new CatalogAlerts();
  private final Tracing tracing;

  public Webhook(Tracing tracing) {
    this.tracing = tracing;
  }

  public Answer receive(Exchange exchange) {
    var results = new AlertResults();
    exchange.hold(STREAM_BYTES);
    var counted = new AtomicLong();
    AlertStream.read(
        exchange.upload(),
        batch -> {
          exchange.readmit(); // One delivery can go on for ever.
          long needed = batch.size() * THREAD_BYTES + results.bytes();
          exchange.hold(needed - counted.getAndAccumulate(needed, Math::max));
          batch.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      AlertStream.BATCH_ALERTS, alert -> outcome(exchange, alert)))
              .forEach(results::add);
        });
    return results.answer();
  }

  private Outcome outcome(Exchange exchange, JsonNode text) {
    if (text.equals(AlertStream.TOO_LARGE)) {
      return new AlertResults.Unfit("An alert may have at most 15 MiB and 50,000 labels.");
    }
    Alert alert;
    try {
      alert = Alert.read(Fields.of("alerts[]", text));
    } catch (ProblemException malformed) {
      return new AlertResults.Unfit(malformed.detail());
    }
    try {
      return take(exchange, alert);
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

  private Outcome take(Exchange exchange, Alert alert) {
    AlertRoute route = route(exchange, alert);
    if (route == null) {
      return new Taken(
          alert.fingerprint(), alert.firing() ? Result.NO_ROUTE : Result.RESOLVED, null);
    }
    var memory =
        new AlertMemory(exchange.coordinator(), catalogAlerts, exchange.namespace(), alert);
    if (!alert.firing()) {
      memory.resolved();
      return new Taken(alert.fingerprint(), Result.RESOLVED, null);
    }
    AlertMemory.Known known = memory.fires();
    if (known == null) {
      return new Taken(alert.fingerprint(), Result.REPEAT, null);
    }
    Firing.Response response = known.response();
    boolean ofItsOwn = known.later() && known.own() != null;
    if (!ofItsOwn && response != null && settles(response, route)) {
      return new Taken(alert.fingerprint(), Result.REPEAT, response.workflow());
    }
    // An earlier firing may have had a workflow that was never noted.
    String own =
        requireNonNullElse(known.own(), alert.workflowId(route.runbook(), alert.startsAt()));
    Fate ownFate = alert.startsAt() == known.startsAt() ? null : memory.fate(own);
    if (ownFate != null && (known.later() || standsFor(known, ownFate, own, route))) {
      return new Taken(alert.fingerprint(), Result.REPEAT, own);
    }
    // An alert that cannot start must not choose an id, which the next route's workflow would get.
    Json input = input(exchange, route, alert);
    if (known.later() && !ofItsOwn && response == null && known.justHeard()) {
      // It may be the other server of a pair, and is a repeat once that workflow has started.
      return new AlertResults.Postponed("The alert's workflow is being started. Ask again.");
    }
    // An earlier start time may be a firing of its own, so the later one stays owed its workflow.
    long startsAt = known.later() ? alert.startsAt() : known.startsAt();
    String id =
        known.later()
            ? memory.choose(startsAt, null, own)
            : memory.choose(
                startsAt,
                known.noted(),
                idFor(memory, alert.workflowId(route.runbook(), startsAt), known));
    if (id == null) {
      return new Taken(alert.fingerprint(), Result.REPEAT, null);
    }
    var key = new WorkflowKey(exchange.namespace(), id);
    if (start(exchange, key, route, alert, input, known.possibleRepeat())) {
      memory.answered(startsAt, new Firing.Response(route.runbook(), id, Status.RUNNING));
      return new Taken(alert.fingerprint(), Result.STARTED, id);
    }
    // Another delivery came first, perhaps with another runbook.
    Fate fate = memory.fate(id);
    if (fate != null) {
      memory.answered(startsAt, fate.asResponse(id));
    }
    return new Taken(alert.fingerprint(), Result.REPEAT, id);
  }

  /** Only another runbook follows a workflow, and only one that has failed. */
  private static boolean settles(Firing.Response response, AlertRoute route) {
    return response.runbook().equals(route.runbook()) || response.status() != Status.FAILED;
  }

  /** Whether a workflow under another of the firing's start times leaves nothing to run. */
  private static boolean standsFor(
      AlertMemory.Known known, Fate fate, String id, AlertRoute route) {
    boolean ranLast = known.response() == null || fate.startedAt() > known.answeredAt();
    return ranLast ? settles(fate.asResponse(id), route) : fate.status() != Status.FAILED;
  }

  /**
   * A route may return to a runbook that has failed for this firing, whose id is then numbered. A
   * workflow that began after the firing's last is the work of another delivery, however it ended.
   */
  private static String idFor(AlertMemory memory, String first, AlertMemory.Known known) {
    String id = first;
    for (int number = 2; known.response() != null; id = first + "." + number++) {
      Fate earlier = memory.fate(id);
      if (earlier == null
          || earlier.status() != Status.FAILED
          || earlier.startedAt() > known.answeredAt()) {
        break;
      }
    }
    return id;
  }

  /** By a catalog that is behind, "no route" would be taken for delivered, and lose the page. */
  private static @Nullable AlertRoute route(Exchange exchange, Alert alert) {
    return exchange.definitions().alertRoutes().stream()
        .filter(each -> each.matches(alert.labels()))
        .findFirst()
        .orElse(null);
  }

  private static Json input(Exchange exchange, AlertRoute route, Alert alert) {
    var catalog = exchange.coordinator().catalog();
    Program program = catalog.program(exchange.namespace(), route.runbook());
    if (program == null) {
      throw new ProblemException(503, "The alert routes have just changed. Ask again.");
    }
    Runbook runbook = Runbook.of(program.runbook());
    Json input = alert.input(route, runbook.inputNames());
    try {
      runbook.admit(input, catalog.format() >= Formats.THIRD ? Dialect.REVISED : Dialect.ORIGINAL);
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
      Exchange exchange,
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
                exchange.token().name(),
                tracing.begin(key, exchange.header("traceparent")))
            .withPriority(Priority.of(route.priority()));
    if (possibleRepeat) {
      submit = submit.asPossibleRepeat();
    }
    submit =
        submit.withHandover(AlertPreparations.claim(exchange.coordinator(), route, alert, submit));
    return switch (exchange.coordinator().ask(submit).join()) {
      case Reply.Found found -> found.created();
      // The same firing with other annotations is a different request under the same id.
      case Reply.Refused(var cause, _) when cause == Reply.Cause.CONFLICT -> false;
      case Reply.Refused(var cause, var message) when cause == Reply.Cause.INVALID ->
          throw unfit(route, message);
      case Reply.Refused(_, var message) -> throw new ProblemException(503, message);
      default -> false;
    };
  }
}
