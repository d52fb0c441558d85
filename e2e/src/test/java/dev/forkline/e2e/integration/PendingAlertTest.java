package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.json;
import static dev.forkline.e2e.integration.Site.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped files, with only their addresses changed, on a real Prometheus and Alertmanager. */
@Tag("long")
class PendingAlertTest {
  private static final String RUNBOOK = "upstream-outage";
  private static final int QUERY_MILLIS = 600;

  @Test
  void aFiringAlertAdoptsTheQueriesThatWereMadeWhileItWasPending(@TempDir Path directory)
      throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      var shop = new Shop(0.02);
      var monitoring = Monitoring.asShipped(machine, site, shop, Duration.ofSeconds(20));
      Stub slowPrometheus = machine.own(Stub.inFrontOf(monitoring.prometheus, () -> QUERY_MILLIS));
      site.tools("prometheus", slowPrometheus.url());
      site.tools("pending-alerts", monitoring.prometheus);
      site.tools("alertmanager", monitoring.alertmanager);
      site.apply("default", RUNBOOK);
      site.cluster.send(
          Request.to("namespaces", "default", "alert-routes")
              .put(
                  json(
                      """
                      {'routes': [{'match': {'alertname': 'HighErrorRate'}, 'runbook': 'upstream-outage',
                        'prepare': {'tool': 'pending-alerts', 'ahead': '12s', 'labels': {'region': 'north'}}}]}""")));

      shop.failing = true;
      machine.until("the alert is silenced", () -> !monitoring.silences().isEmpty());

      List<String> ids = site.forkline("list", "--json").exits(0).json().findValuesAsText("id");
      assertThat(ids).hasSize(1);
      JsonNode state = site.ended(ids.getFirst());
      assertStatus(state, "completed");
      Instant preparedAt = Instant.parse(state.path("prepared_at").asText());
      Instant startedAt = Instant.parse(state.path("started_at").asText());
      assertThat(Duration.between(preparedAt, startedAt))
          .as("by the rule's `for`, and not as soon as the alert was pending")
          .isBetween(Duration.ofSeconds(5), Duration.ofSeconds(17));
      assertThat(step(state, "busy").at("/output/0/value/0").asDouble())
          .as("the query is pinned to the start of the preparation")
          .isEqualTo((double) preparedAt.toEpochMilli() / 1000);
      assertThat(slowPrometheus.callsOf(ids.getFirst())).isEmpty();
      assertThat(slowPrometheus.calls)
          .hasSize(5)
          .allMatch(call -> call.header("Forkline-Speculative").equals("true"));
      assertThat(monitoring.silences().at("/0/comment").asText())
          .isEqualTo("batch-0-0 starves back-0-0 on node-0");
    }
  }
}
