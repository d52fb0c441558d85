package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.json;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped alertmanager.yml, with only its addresses changed, behind a real Prometheus. */
@Tag("long")
class ShippedAlertmanagerTest {
  /** Far above what a page needs, and far below Alertmanager's default of five minutes. */
  private static final Duration PROMPTLY = Duration.ofSeconds(25);

  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final int prometheusPort = FreePorts.one();
  private final int alertmanagerPort = FreePorts.one();
  private final Machine machine;
  private final Site site;
  private final Stub pager;
  private Machine.Server prometheus;
  private Machine.Server alertmanager;

  ShippedAlertmanagerTest(@TempDir Path directory) throws Exception {
    machine = new Machine(directory);
    site = new Site(machine);
    pager = machine.own(new Stub(_ -> new Stub.Answer(200, "{}")));
    define();
    configure(machine.own(new Stub(_ -> new Stub.Answer(200, scrape()))));
    alertmanager = startAlertmanager();
    prometheus = startPrometheus();
  }

  @AfterEach
  void stop() {
    machine.close();
  }

  @Test
  void eachFiringPagesOnceAndPromptly() throws Exception {
    route("first");
    down.add("db");
    machine.until("the first alert has paged", () -> pages("db") == 1);

    // Other alerts do not wait for the one that fires already, and a short one is not lost.
    breakAndExpectPages(1, "cart", "search");
    mend("cart");
    breakAndExpectPages(2, "cart");

    // Prometheus gives each open alert a new start time, which Alertmanager hides until it
    // restarts.
    prometheus.stop();
    prometheus = startPrometheus();
    awaitRepeats(2);
    List<String> before = startTimes();
    alertmanager.stop();
    alertmanager = startAlertmanager();
    machine.until("the alerts are back", () -> startTimes().size() == 3);
    assertThat(startTimes()).doesNotContainAnyElementsOf(before);
    awaitRepeats(1);
    route("second");
    awaitRepeats(1);
    assertThat(Stream.of("db", "cart", "search").map(this::pages)).containsExactly(1L, 2L, 1L);

    // No resolved notice can come for a break that Alertmanager sleeps through.
    alertmanager.stop();
    mend("db");
    down.add("db");
    machine.until("it fires again", () -> firing("db"));
    alertmanager = startAlertmanager();
    machine.until("the second firing has paged", () -> pages("db") == 2);
    awaitRepeats(1);
    assertThat(Stream.of("db", "cart", "search").map(this::pages)).containsExactly(2L, 2L, 1L);
  }

  private void breakAndExpectPages(int each, String... services) throws Exception {
    Instant from = Instant.now();
    down.addAll(List.of(services));
    machine.until("they page", () -> Stream.of(services).allMatch(s -> pages(s) == each));
    assertThat(Duration.between(from, Instant.now())).isLessThan(PROMPTLY);
  }

  private void mend(String service) throws Exception {
    down.remove(service);
    machine.until(service + " has resolved", () -> !firing(service));
    Thread.sleep(3000); // A break that lasts for a group_interval.
  }

  /** Waits for so many rounds, of three alerts to three coordinators. */
  private void awaitRepeats(int rounds) throws Exception {
    int wanted = Monitoring.deliveries(url(alertmanagerPort)) + rounds * 9 + 9;
    machine.until("it repeats", () -> Monitoring.deliveries(url(alertmanagerPort)) >= wanted);
  }

  private long pages(String service) {
    return pager.calls.stream().filter(call -> call.body().contains(service)).count();
  }

  private boolean firing(String service) throws IOException, InterruptedException {
    String alerts = Stub.get(url(prometheusPort) + "/api/v1/alerts");
    return Json.parse(alerts).tree().findValuesAsText("service").contains(service);
  }

  private List<String> startTimes() throws IOException, InterruptedException {
    String alerts = Stub.get(url(alertmanagerPort) + "/api/v2/alerts");
    return Json.parse(alerts).tree().findValuesAsText("startsAt");
  }

  private String scrape() {
    return Stream.of("db", "cart", "search")
        .map(name -> "broken{service=\"%s\"} %d\n".formatted(name, down.contains(name) ? 1 : 0))
        .collect(joining());
  }

  private void define() throws IOException, InterruptedException {
    String runbook =
        """
        ---
        kind: runbook
        name: NAME
        inputs: {service: {type: string}}
        steps: [{id: wake, tool: page, args: {about: "${{ input.service }}"}}]
        """;
    machine.write(
        "definitions/all.yaml",
        "{kind: tool, name: page, effect: write, url: '%s'}\n".formatted(pager.url())
            + runbook.replace("NAME", "first")
            + runbook.replace("NAME", "second"));
    site.apply("default");
  }

  private void route(String runbook) throws InterruptedException {
    site.cluster.send(
        Request.to("namespaces", "default", "alert-routes")
            .put(json("{'routes': [{'runbook': '%s'}]}".formatted(runbook))));
  }

  private void configure(Stub target) throws IOException {
    machine.write("alertmanager.yml", Monitoring.shipped(machine, site));
    // The shipped file ends a comment with the annotation that each rule should have.
    String clock =
        Monitoring.shipped(machine, site)
            .lines()
            .filter(line -> line.contains("forkline_seen_at"))
            .findFirst()
            .orElseThrow()
            .replaceFirst(" *# *", "");
    machine.write(
        "rules.yml",
        "groups: [{name: all, rules: [{alert: Down, expr: broken > 0, annotations: {%s}}]}]"
            .formatted(clock));
    machine.write(
        "prometheus.yml",
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: [rules.yml]
        alerting: {alertmanagers: [{static_configs: [{targets: ['127.0.0.1:%d']}]}]}
        scrape_configs: [{job_name: all, static_configs: [{targets: ['%s']}]}]
        """
            .formatted(alertmanagerPort, Monitoring.address(target.url())));
  }

  private Machine.Server startAlertmanager() throws Exception {
    Machine.Server server = Monitoring.startAlertmanager(machine, url(alertmanagerPort));
    machine.until(
        "Alertmanager is up", () -> !Stub.get(url(alertmanagerPort) + "/-/ready").isEmpty());
    return server;
  }

  /** An alert outlives Prometheus by four of these delays. */
  private Machine.Server startPrometheus() throws IOException {
    return Monitoring.startPrometheus(machine, url(prometheusPort), "10s");
  }

  private static String url(int port) {
    return "http://127.0.0.1:" + port;
  }
}
