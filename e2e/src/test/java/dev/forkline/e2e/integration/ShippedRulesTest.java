package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.e2e.rig.Api;
import dev.forkline.e2e.rig.LocalCluster;
import dev.forkline.e2e.rig.Node;
import dev.forkline.e2e.rig.Workflow;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The shipped alerts on counters, when a count comes before the first scrape of its series. */
@Tag("long")
class ShippedRulesTest {
  private static final Path RULES =
      Machine.ROOT.resolve("deploy/prometheus/forkline.rules.yml").toAbsolutePath();

  @TempDir Path directory;

  /** A sample a minute. Whatever happens does so at minute 30, and the alerts are read at 37. */
  @ParameterizedTest
  @CsvSource({
    "it rises,                       0x29 1x40,              0x70,               3",
    "it is born at one,              _x30 1x40,              0x70,               3",
    "its process is first seen,      _x30 1x40,              _x30 0x40,          3",
    "a restart leaves it at one,     1x28 stale 1x40,        0x28 stale 1790x40, 3",
    "it is old,                      1x70,                   0x70,               0",
    "a restart leaves it at zero,    1x28 stale 0x40,        0x28 stale 1790x40, 0",
    "scrapes failed 15 minutes back, 1x9 stale _x14 1x45,    0x9 stale _x14 0x45, 0"
  })
  void eachCountIsAlertedOnce(String story, String counts, String starts, int firing)
      throws IOException {
    String test =
        """
        rule_files: ['%1$s']
        tests:
          - interval: 1m
            input_series:
              - {series: 'process_start_time_seconds{instance="c0"}', values: '%2$s'}
              - {series: 'forkline_notices_lost_total{instance="c0"}', values: '%3$s'}
              - {series: 'forkline_runbook_failed_total{instance="c0", runbook="r"}', values: '%3$s'}
              - {series: 'forkline_runbook_completed_total{instance="c0", runbook="r"}', values: '%4$s'}
              - series: 'forkline_http_requests_total{instance="c0", route="/alertmanager", code="401"}'
                values: '%3$s'
            promql_expr_test:
              - expr: count(ALERTS{alertstate="firing"}) or vector(0)
                eval_time: 37m
                exp_samples: [{labels: '{}', value: %5$d}]
              - {expr: ALERTS, eval_time: 50m, exp_samples: []}
        """
            .formatted(RULES, starts, counts, counts.replaceAll("\\b1x", "0x"), firing);
    expectSuccess(story, test);
  }

  @ParameterizedTest
  @CsvSource({
    "all is well,             0x40,      0x40,    1x40, 0",
    "one try fails,           0x25 1 0x20, 0x40,  1x40, 0",
    "every try fails,         1x40,      0x40,    1x40, 1",
    "the bucket is slow,      0x40,      0+60x40, 1x40, 1",
    "the node is cut off,     1x40,      0+60x40, 0x40, 0"
  })
  void backupsThatFailOrAreLateAreAlerted(
      String story, String failing, String overdue, String current, int firing) throws IOException {
    expectSuccess(
        story,
        """
        rule_files: ['%s']
        tests:
          - interval: 1m
            input_series:
              - {series: 'forkline_backup_failing{instance="c0"}', values: '%s'}
              - {series: 'forkline_backup_overdue_seconds{instance="c0"}', values: '%s'}
              - {series: 'forkline_catalog_current{instance="c0"}', values: '%s'}
            promql_expr_test:
              - expr: count(ALERTS{alertstate="firing", alertname=~"ForklineBackup.*"}) or vector(0)
                eval_time: 30m
                exp_samples: [{labels: '{}', value: %d}]
        """
            .formatted(RULES, failing, overdue, current, firing));
  }

  @ParameterizedTest
  @CsvSource({
    "one has waited half an hour, 0+60x40,        1",
    "each is decided in time,     0+60x14 0+60x14 0x10, 0",
  })
  void anApprovalThatWaitsLongIsAlerted(String story, String seconds, int firing)
      throws IOException {
    expectSuccess(
        story,
        """
        rule_files: ['%s']
        tests:
          - interval: 1m
            input_series:
              - {series: 'forkline_approvals_longest_wait_seconds{namespace="shop"}', values: '%s'}
            promql_expr_test:
              - expr: count(ALERTS{alertstate="firing", namespace="shop"}) or vector(0)
                eval_time: 29m
                exp_samples: [{labels: '{}', value: %d}]
        """
            .formatted(RULES, seconds, firing));
  }

  private void expectSuccess(String story, String test) throws IOException {
    Path file = Files.writeString(directory.resolve("story.yml"), test);

    Process promtool =
        new ProcessBuilder("promtool", "test", "rules", file.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(promtool.getInputStream()).as(story).asString(UTF_8).contains("SUCCESS");
  }

  /** Two coordinators' views of region a, and the first's of b, for half an hour. */
  @ParameterizedTest
  @CsvSource({
    "both see it,            0x30,      0x30,      1x30, 1",
    "one is cut off,         0x30,      1x30,      1x30, 0",
    "a machine has rebooted, 1x24 0x5,  1x24 0x5,  1x30, 0",
    "there is no other,      0x30,      0x30,      _x30, 0"
  })
  void aRegionThatMustNotBeLostIsAlerted(
      String story, String first, String second, String other, int firing) throws IOException {
    expectSuccess(
        story,
        """
        rule_files: ['%s']
        tests:
          - interval: 1m
            input_series:
              - {series: 'forkline_survives_loss{instance="c0", of_region="a"}', values: '%s'}
              - {series: 'forkline_survives_loss{instance="c1", of_region="a"}', values: '%s'}
              - {series: 'forkline_survives_loss{instance="c0", of_region="b"}', values: '%s'}
            promql_expr_test:
              - expr: count(ALERTS{alertstate="firing"}) or vector(0)
                eval_time: 30m
                exp_samples: [{labels: '{}', value: %d}]
        """
            .formatted(RULES, first, second, other, firing));
  }

  @Test
  void aRealPrometheusSeesFirstFailuresAlsoAfterARestart() throws Exception {
    String url = "http://127.0.0.1:" + FreePorts.one();
    try (var cluster = new LocalCluster(directory.resolve("cluster"), 3, 1, "--shards", 3);
        var machine = new Machine(directory)) {
      cluster.up();
      List<String> targets =
          cluster.coordinators().stream()
              .map(node -> "'" + Monitoring.address(node.api()) + "'")
              .toList();
      machine.write(
          "prometheus.yml",
          """
          global: {scrape_interval: 1s, evaluation_interval: 1s}
          rule_files: ['%s']
          scrape_configs:
            - {job_name: forkline, authorization: {credentials: '%s'}, static_configs: [{targets: %s}]}
          """
              .formatted(RULES, cluster.token(), targets));
      var _ =
          machine.serve(
              machine.command(
                  "prometheus",
                  "--config.file=prometheus.yml",
                  "--storage.tsdb.path=prometheus",
                  "--web.listen-address=" + Monitoring.address(url)));
      machine.until("it scrapes", () -> finds(url, "sum(up) == 3"));

      failOnce(cluster.api(), "first");
      machine.until("the first is pending", () -> finds(url, failing("first")));

      cluster.coordinators().forEach(Node::kill);
      cluster.coordinators().forEach(Node::start);
      failOnce(cluster.api(), "second");
      machine.until("the second is pending", () -> finds(url, failing("second")));
    }
  }

  private static String failing(String runbook) {
    return "ALERTS{alertname='ForklineWorkflowsFailing', runbook='%s'}".formatted(runbook);
  }

  private static void failOnce(Api api, String runbook) {
    api.put(
            "/runbooks/" + runbook,
            "{\"steps\": [{\"id\": \"stop\", \"end\": \"failed\", \"reason\": \"no\"}]}")
        .is(200, 201);
    api.put("/workflows/" + runbook, "{\"runbook\": \"" + runbook + "\"}").is(200, 201);
    new Workflow(api, runbook).ends("failed");
  }

  private static boolean finds(String url, String query) throws IOException, InterruptedException {
    return Stub.get(url + "/api/v1/query?query=" + URLEncoder.encode(query, UTF_8))
        .contains("\"value\"");
  }
}
