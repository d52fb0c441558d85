package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.assertStatus;
import static dev.forkline.e2e.integration.Site.json;
import static dev.forkline.e2e.integration.Site.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** track-alert behind a real Prometheus, and a real Alertmanager with the shipped config. */
@Tag("long")
class ResolvedAlertTest {
  @Test
  void anAlertOpensATicketAndItsResolvedNoticeClosesIt(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      var shop = new Shop(0.02);
      var standIns = new StandIns();
      var _ = Monitoring.asShipped(machine, site, shop, Duration.ZERO);
      Stub pager = machine.own(new Stub(standIns::pagerDuty));
      Stub slack = machine.own(new Stub(standIns::slack));
      site.secret("PAGERDUTY_ROUTING_KEY", StandIns.ROUTING_KEY);
      site.secret("SLACK_TOKEN", StandIns.SLACK_TOKEN);
      site.tools("pagerduty", pager.url());
      site.tools("slack", slack.url());
      site.apply("default", "track-alert");
      site.cluster.send(
          Request.to("namespaces", "default", "alert-routes")
              .put(json("{'routes': [{'runbook': 'track-alert', 'on_resolved': 'resolved'}]}")));

      shop.failing = true;
      machine.until("the ticket is open", () -> standIns.openAlerts.size() == 1);
      String id = standIns.pages.getFirst();
      assertThat(site.workflows.await(id).at("/waiting/for").asText()).isEqualTo("signal");
      shop.failing = false;

      machine.until("the channel has heard of the end", () -> !slack.calls.isEmpty());
      JsonNode state = site.ended(id);
      assertStatus(state, "completed");
      assertThat(step(state, "resolved").at("/output/status").asText()).isEqualTo("resolved");
      assertThat(standIns.openAlerts).isEmpty();
      assertThat(pager.calls).hasSize(2);
      assertThat(slack.calls).singleElement().matches(call -> call.body().contains("completed"));
    }
  }
}
