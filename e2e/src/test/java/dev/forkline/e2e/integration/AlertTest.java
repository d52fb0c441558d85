package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.json;
import static dev.forkline.e2e.integration.Site.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real Prometheus and real Alertmanager. */
@Tag("long")
class AlertTest {
  private static final String RUNBOOK = "upstream-outage";
  private static final int PRACTICE_RUNS = 12;

  @Test
  void anAlertStartsOneWorkflowThatGuessesItsQueriesAndMakesOneSilence(@TempDir Path directory)
      throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      var shop = new Shop(0.02);
      var monitoring = new Monitoring(machine, site, shop);
      Stub slowPrometheus = machine.own(Stub.inFrontOf(monitoring.prometheus, () -> 600));
      site.tools("prometheus", slowPrometheus.url());
      // Or the practice runs would have answered its queries.
      site.edit("prometheus", "share_for: 10s", "share_for: 0s");
      site.tools("alertmanager", monitoring.alertmanager);
      site.apply("default", RUNBOOK);
      site.cluster.send(
          Request.to("namespaces", "default", "alert-routes")
              .put(
                  json(
                      "{'routes': [{'match': {'alertname': 'HighErrorRate'}, 'runbook': 'upstream-outage'}]}")));
      practise(site);
      assertThat(monitoring.silences()).isEmpty();

      // The silence would stop Alertmanager's repeats, so it is held until there have been some.
      site.forkline("hold", "tool", "silence").exits(0);
      shop.failing = true;
      machine.until(
          "the alert was delivered again and again",
          () -> Monitoring.deliveries(monitoring.alertmanager) >= 12);
      site.forkline("release", "tool", "silence").exits(0);

      List<String> started =
          site
              .forkline("list", "--json")
              .exits(0)
              .json()
              .path("workflows")
              .findValuesAsText("id")
              .stream()
              .filter(id -> !id.startsWith("practice"))
              .toList();
      assertThat(started).hasSize(1);
      JsonNode state = site.ended(started.getFirst());
      assertStatus(state, "completed");
      // Which steps are guessed depends on the room that this node has at the tool just then.
      assertThat(slowPrometheus.callsOf(started.getFirst()))
          .filteredOn(call -> call.header("Forkline-Speculative").equals("true"))
          .extracting(call -> call.parameter("query"))
          .containsAnyElementsOf(state.path("steps").findValuesAsText("query"));
      assertThat(step(state, "pod").at("/output/0/metric/pod").asText()).isEqualTo("back-0-0");
      assertThat(step(state, "busy").at("/output/0/value/0").asDouble())
          .as("the query is pinned to the workflow's start")
          .isEqualTo(
              (double) Instant.parse(state.path("started_at").asText()).toEpochMilli() / 1000);

      JsonNode silences = monitoring.silences();
      assertThat(silences).hasSize(1);
      assertThat(silences.at("/0/id")).isEqualTo(state.at("/output/silence"));
      assertThat(silences.at("/0/comment").asText())
          .isEqualTo("batch-0-0 starves back-0-0 on node-0");
      String alerts = Stub.get(monitoring.alertmanager + "/api/v2/alerts");
      assertThat(Json.parse(alerts).tree().at("/0/status/silencedBy/0"))
          .isEqualTo(silences.at("/0/id"));

      JsonNode explained = site.forkline("explain", RUNBOOK, "--json").exits(0).json();
      assertThat(explained.path("unit").asText()).isEqualTo("ms");
      assertThat(explained.at("/steps/0/median_ms").asLong()).isPositive();
      assertThat(explained.at("/steps/0/accuracy").asDouble()).isPositive();
    }
  }

  /** Dry runs teach the predictor, and send no silence. */
  private static void practise(Site site) throws InterruptedException {
    for (int i = 0; i < PRACTICE_RUNS; i++) {
      var submission =
          json(
              "{'runbook': '%s', 'dry_run': true, 'input': {'alertname': 'HighErrorRate', 'service': 'front-0'}}"
                  .formatted(RUNBOOK));
      site.workflows.submit("practice-" + i, (ObjectNode) submission);
      JsonNode state = site.ended("practice-" + i);
      assertThat(state.at("/would_write/tool").asText()).as("%s", state).isEqualTo("silence");
    }
  }
}
