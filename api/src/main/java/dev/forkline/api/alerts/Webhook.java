package dev.forkline.api.alerts;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.api.alerts.AlertResults.Outcome;
import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.observe.Tracing;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.runbook.route.Route;
import java.util.List;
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
            routesOf(apiRequest).stream().anyMatch(it -> it.onResolved() != null),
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
      return intake(apiRequest).take(alert, text);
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

  private static List<Route> routesOf(ApiRequest apiRequest) {
    Volumes namespaces = apiRequest.catalog().volumes();
    if (!namespaces.containsKey(apiRequest.namespace())) {
      throw ProblemException.missing("namespace " + apiRequest.namespace());
    }
    return namespaces.routesOf(apiRequest.namespace());
  }

  private AlertIntake intake(ApiRequest apiRequest) {
    return new AlertIntake(
        apiRequest.coordinator(),
        catalogAlerts,
        tracing,
        apiRequest.namespace(),
        () -> routesOf(apiRequest),
        apiRequest.caller().name(),
        apiRequest.header("traceparent"));
  }
}
