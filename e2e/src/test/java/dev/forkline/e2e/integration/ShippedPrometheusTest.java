package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real Prometheus with the shipped flags. */
@Tag("long")
class ShippedPrometheusTest {
  private final String url = "http://127.0.0.1:" + FreePorts.one();

  @Test
  void aRestartDoesNotMakeAFiringAlertWaitOutItsForAgain(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      machine.write(
          "rules.yml", "groups: [{name: all, rules: [{alert: Down, expr: vector(1), for: 2s}]}]");
      machine.write(
          "prometheus.yml", "{global: {evaluation_interval: 1s}, rule_files: [rules.yml]}");
      Machine.Server first = start(machine);
      String fired = URLEncoder.encode("timestamp(ALERTS_FOR_STATE) - ALERTS_FOR_STATE > 3", UTF_8);
      machine.until(
          "it has stored that the alert fires",
          () -> Stub.get(url + "/api/v1/query?query=" + fired).contains("Down"));
      List<Long> since = activeSince();

      first.stop();
      start(machine);

      machine.until("the alert is active since its old time", () -> activeSince().equals(since));
    }
  }

  @Test
  void aNoticeThatWasLostBeforeTheFirstScrapePages(@TempDir Path directory) throws Exception {
    String story =
        """
        rule_files: ['%s']
        tests:
          - interval: 1m
            input_series:
              - {series: 'forkline_notices_lost_total{instance="c0"}', values: '_x20 1x30'}
              - {series: 'process_start_time_seconds{instance="c0"}', values: '_x20 0x30'}
            promql_expr_test:
              - expr: count(ALERTS{alertname="ForklineNoticeLost"})
                eval_time: 25m
                exp_samples: [{labels: '{}', value: 1}]
              - {expr: 'ALERTS{alertname="ForklineNoticeLost"}', eval_time: 45m, exp_samples: []}
        """
            .formatted(
                Machine.ROOT.resolve("deploy/prometheus/forkline.rules.yml").toAbsolutePath());
    Path file = Files.writeString(directory.resolve("story.yml"), story);

    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", file.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(promtool.getInputStream()).asString(UTF_8).contains("SUCCESS");
  }

  @Test
  void theShippedAnnotationOutlastsARestartOfARuleWithNoFor(@TempDir Path directory)
      throws Exception {
    String shipped = Files.readString(Machine.ROOT.resolve("deploy/prometheus/alertmanager.yml"));
    String annotation =
        shipped.substring(shipped.indexOf("forkline_active_at")).lines().findFirst().orElseThrow();
    try (var machine = new Machine(directory)) {
      machine.write(
          "rules.yml",
          "groups: [{name: all, rules: [{alert: Down, expr: vector(1), annotations: {%s}}]}]"
              .formatted(annotation.replace("NAME", "Down")));
      machine.write(
          "prometheus.yml", "{global: {evaluation_interval: 1s}, rule_files: [rules.yml]}");
      Machine.Server first = start(machine);
      machine.until("the rule has read its own state", () -> !annotated().isEmpty());
      String since = annotated();
      first.stop();
      // Until it has stored some state anew, any rule reads that from before the restart.
      long stoppedAt = Instant.now().getEpochSecond() + 1;
      String anew =
          URLEncoder.encode("timestamp(ALERTS_FOR_STATE offset 3s) > " + stoppedAt, UTF_8);

      start(machine);
      machine.until(
          "it has stored its state anew",
          () -> Stub.get(url + "/api/v1/query?query=" + anew).contains("Down"));

      assertThat(annotated()).isEqualTo(since);
    }
  }

  private String annotated() throws IOException, InterruptedException {
    String alerts = Stub.get(url + "/api/v1/alerts");
    return alerts.contains("Down")
        ? Json.parse(alerts).tree().findPath("forkline_active_at").asText()
        : "";
  }

  private Machine.Server start(Machine machine) throws IOException {
    return machine.serve(
        machine.command(
            "sh",
            "-c",
            ". \"$0\" && exec prometheus $ARGS \"$@\"",
            Machine.ROOT.resolve("deploy/prometheus/prometheus.env"),
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
            "--web.listen-address=" + Monitoring.address(url)));
  }

  private List<Long> activeSince() throws IOException, InterruptedException {
    String alerts = Stub.get(url + "/api/v1/alerts");
    return !alerts.contains("Down")
        ? List.of()
        : Json.parse(alerts).tree().findValuesAsText("activeAt").stream()
            .map(time -> Instant.parse(time).getEpochSecond())
            .toList();
  }
}
