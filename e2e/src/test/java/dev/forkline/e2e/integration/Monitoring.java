package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.time.Duration;
import java.util.function.Function;

/**
 * A real Prometheus that scrapes the shop, and a real Alertmanager that calls every coordinator.
 */
final class Monitoring {
  final String prometheus;
  final String alertmanager;
  private final Machine machine;

  /** Alerts fire at once, and are repeated every second. */
  Monitoring(Machine machine, Site site, Shop shop) throws Exception {
    this(machine, shop, repeating(site), Duration.ZERO);
  }

  /** With the shipped alertmanager.yml, and a rule whose alerts are pending for so long. */
  static Monitoring asShipped(Machine machine, Site site, Shop shop, Duration pending)
      throws Exception {
    return new Monitoring(machine, shop, shipped(machine, site), pending);
  }

  private Monitoring(Machine machine, Shop shop, String routing, Duration pending)
      throws Exception {
    this.machine = machine;
    int port = FreePorts.inARow(2);
    prometheus = "http://127.0.0.1:" + port;
    alertmanager = "http://127.0.0.1:" + (port + 1);
    machine.write("alertmanager.yml", routing);
    startAlertmanager(machine, alertmanager);
    startPrometheus(machine.own(new Stub(_ -> new Stub.Answer(200, shop.scrape()))), pending);
    machine.until("Alertmanager is up", () -> silences().isArray());
    machine.until("the shop is scraped", () -> !query("kube_pod_info").isEmpty());
  }

  /** The shipped alertmanager.yml for this site, without TLS. It writes the token's file. */
  static String shipped(Machine machine, Site site) throws IOException {
    String shipped = Files.readString(Machine.ROOT.resolve("deploy/prometheus/alertmanager.yml"));
    for (int i = 0; i < site.apis.size(); i++) {
      shipped = shipped.replace("https://c" + i + ".example.com:7400", site.apis.get(i).toString());
    }
    assertThat(shipped).doesNotContain("example.com");
    machine.write("forkline-run.token", site.token);
    return shipped.replaceAll("(?m)^ *(tls_config|ca_file):.*\n", "");
  }

  private static String repeating(Site site) {
    Function<URI, String> hook =
        api ->
            "{url: '%s/v1/namespaces/default/alertmanager', http_config: {authorization: {credentials: '%s'}}}"
                .formatted(api, site.token);
    return """
        route: {receiver: forkline, group_by: [alertname], group_wait: 0s, group_interval: 1s, repeat_interval: 1s}
        receivers: [{name: forkline, webhook_configs: %s}]
        """
        .formatted(site.apis.stream().map(hook).toList());
  }

  /** Runs the machine's alertmanager.yml. */
  static Machine.Server startAlertmanager(Machine machine, String alertmanager) throws IOException {
    return machine.serve(
        machine.command(
            "prometheus-alertmanager",
            "--config.file=alertmanager.yml",
            "--storage.path=alertmanager",
            "--cluster.listen-address=",
            "--web.listen-address=" + address(alertmanager)));
  }

  private void startPrometheus(Stub shop, Duration pending) throws IOException {
    machine.write(
        "rules.yml",
        """
        groups:
          - name: shop
            rules:
              - alert: HighErrorRate
                expr: sum by (service) (upstream:errors:rate5m) > 1000
                for: %ds
                annotations: {summary: "{{ $value }} errors a second"}
        """
            .formatted(pending.toSeconds()));
    String config =
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s, external_labels: {region: north}}
        rule_files: [rules.yml]
        alerting: {alertmanagers: [{static_configs: [{targets: ['%s']}]}]}
        scrape_configs: [{job_name: shop, static_configs: [{targets: ['%s']}]}]
        """
            .formatted(address(alertmanager), address(shop.url()));
    machine.write("prometheus.yml", config);
    startPrometheus(machine, prometheus, "1s");
  }

  /** Runs the machine's prometheus.yml. */
  static Machine.Server startPrometheus(Machine machine, String prometheus, String resendDelay)
      throws IOException {
    return machine.serve(
        machine.command(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus",
            "--rules.alert.resend-delay=" + resendDelay,
            "--web.listen-address=" + address(prometheus)));
  }

  JsonNode query(String query) throws IOException, InterruptedException {
    String url = "%s/api/v1/query?query=%s".formatted(prometheus, URLEncoder.encode(query, UTF_8));
    return Json.parse(Stub.get(url)).tree().at("/data/result");
  }

  JsonNode silences() throws IOException, InterruptedException {
    return Json.parse(Stub.get(alertmanager + "/api/v2/silences")).tree();
  }

  /** How many webhook requests Alertmanager has seen succeed. */
  static int deliveries(String alertmanager) throws IOException, InterruptedException {
    String metrics = Stub.get(alertmanager + "/metrics");
    return count(metrics, "requests_total") - count(metrics, "requests_failed_total");
  }

  private static int count(String metrics, String name) {
    String series = "alertmanager_notification_" + name + "{integration=\"webhook\"} ";
    return metrics
        .lines()
        .filter(line -> line.startsWith(series))
        .mapToInt(line -> Integer.parseInt(line.substring(series.length())))
        .sum();
  }

  static String address(String url) {
    return URI.create(url).getAuthority();
  }
}
