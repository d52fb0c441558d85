package dev.forkline.e2e.integration;

import static dev.forkline.e2e.integration.Site.json;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import dev.forkline.testkit.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two real Prometheus servers that each notify two real Alertmanagers, and sleep in turn. */
@Tag("long")
class MonitoringPairTest {
  private static final List<String> SERVICES = List.of("db", "cart", "probe");

  private final Set<String> down = ConcurrentHashMap.newKeySet();
  private final List<String> alertmanagers = List.of(address(), address());
  private final Machine machine;
  private final Site site;
  private final Stub pager;

  MonitoringPairTest(@TempDir Path directory) throws Exception {
    machine = new Machine(directory);
    site = new Site(machine);
    pager = machine.own(new Stub(_ -> new Stub.Answer(200, "{}")));
  }

  @AfterEach
  void stop() {
    machine.close();
  }

  @Test
  void eachOutagePagesOnceThoughItsServersSleepThroughTheRecovery() throws Exception {
    start();
    down.addAll(List.of("db", "cart"));
    machine.until("both have paged", () -> pages("db") == 1 && pages("cart") == 1);
    List<String> firstStarts = startTimes("cart");

    // One server misses db's recovery, and then brings the old start time back.
    signal("STOP", "b");
    down.remove("db");
    awaitResolved("db");
    down.add("db");
    machine.until("db's relapse has paged", () -> pages("db") == 2);
    signal("CONT", "b");
    awaitProbe();
    down.remove("db");
    awaitResolved("db");

    // Both miss cart's, so its alert expires, and no new start time ever comes.
    signal("STOP", "a");
    signal("STOP", "b");
    down.remove("cart");
    awaitResolved("cart");
    down.add("cart");
    signal("CONT", "a");
    signal("CONT", "b");
    machine.until("cart's relapse has paged", () -> pages("cart") == 2);
    assertThat(startTimes("cart")).containsAnyElementsOf(firstStarts);

    awaitProbe();
    assertThat(Stream.of("db", "cart").map(this::pages)).containsExactly(2L, 2L);
  }

  /** Lets another alert go the whole way, so that any page too many has had its time. */
  private void awaitProbe() throws Exception {
    long before = pages("probe");
    down.add("probe");
    machine.until("the probe has paged", () -> pages("probe") > before);
    down.remove("probe");
    awaitResolved("probe");
  }

  private void awaitResolved(String service) throws Exception {
    machine.until(service + " has resolved", () -> startTimes(service).isEmpty());
    Thread.sleep(5000); // Over two group_intervals, in one of which the notice leaves.
  }

  private long pages(String service) {
    return pager.calls.stream().filter(call -> call.body().contains(service)).count();
  }

  private List<String> startTimes(String service) throws IOException, InterruptedException {
    Stream.Builder<String> all = Stream.builder();
    for (String address : alertmanagers) {
      String url = "http://%s/api/v2/alerts?filter=service%%3D%s".formatted(address, service);
      Json.parse(Stub.get(url)).tree().findValuesAsText("startsAt").forEach(all);
    }
    return all.build().toList();
  }

  private void signal(String name, String server) throws IOException, InterruptedException {
    String pid = Files.readString(machine.directory.resolve(server + ".pid")).strip();
    machine.run(machine.command("sh", "-c", "kill -%s %s".formatted(name, pid))).exits(0);
  }

  private void start() throws Exception {
    machine.write(
        "definitions/all.yaml",
        """
        {kind: tool, name: page, effect: write, url: '%s'}
        ---
        kind: runbook
        name: wake
        inputs: {service: string}
        steps: [{id: wake, tool: page, args: {about: "${{ input.service }}"}}]
        """
            .formatted(pager.url()));
    site.apply("default");
    site.cluster.send(
        Request.to("namespaces", "default", "alert-routes")
            .put(json("{'routes': [{'runbook': 'wake'}]}")));
    machine.write("alertmanager.yml", Monitoring.shipped(machine, site));
    for (String address : alertmanagers) {
      machine.serve(
          machine.command(
              "prometheus-alertmanager",
              "--config.file=alertmanager.yml",
              "--storage.path=alertmanager-" + address,
              "--cluster.listen-address=",
              "--web.listen-address=" + address));
    }
    machine.until("both are up", () -> startTimes("db").isEmpty());
    configurePrometheus();
    startPrometheus("a");
    startPrometheus("b");
  }

  private void configurePrometheus() throws IOException {
    Stub target = machine.own(new Stub(_ -> new Stub.Answer(200, scrape())));
    machine.write(
        "rules.yml",
        """
        groups:
          - name: all
            rules:
              - alert: Down
                expr: broken > 0
                annotations:
                  forkline_seen_at: '{{ with query "time()" }}{{ . | first | value | printf "%.3f" }}{{ end }}'
        """);
    machine.write(
        "prometheus.yml",
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: [rules.yml]
        alerting: {alertmanagers: [{static_configs: [{targets: ['%s']}]}]}
        scrape_configs: [{job_name: all, static_configs: [{targets: ['%s']}]}]
        """
            .formatted(String.join("', '", alertmanagers), Monitoring.address(target.url())));
  }

  /** An alert outlives its last server by four resend delays. */
  private void startPrometheus(String name) throws Exception {
    String address = address();
    machine.serve(
        machine.command(
            "sh",
            "-c",
            "echo $$ > %s.pid; exec prometheus \"$@\"".formatted(name),
            "sh",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=prometheus-" + name,
            "--rules.alert.resend-delay=4s",
            "--web.listen-address=" + address));
    machine.until(
        name + " scrapes",
        () -> Stub.get("http://" + address + "/api/v1/query?query=broken").contains("cart"));
  }

  private String scrape() {
    return SERVICES.stream()
        .map(name -> "broken{service=\"%s\"} %d\n".formatted(name, down.contains(name) ? 1 : 0))
        .collect(joining());
  }

  private static String address() {
    return "127.0.0.1:" + FreePorts.one();
  }
}
