package dev.forkline.e2e.integration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures upstream-outage, with no sharing, in each mode, on real Prometheus and Alertmanager with
 * a delay in front. The modes get the same alerts at the same moments, each in its own namespace.
 *
 * <p>{@code bin/test -pl e2e -am -Dtest=PrometheusGain -Dnoise=0.25 -Dlimit=10}
 */
class PrometheusGain {
  private static final List<String> MODES = List.of("serial", "parallel", "speculative");
  private static final int WARM_UP = Integer.getInteger("warmup", 60);
  private static final int MEASURED = Integer.getInteger("measured", 100);
  private static final int GAP_MILLIS = Integer.getInteger("gap", 1000);
  private static final int LIMIT = Integer.getInteger("limit", 10);
  private static final double NOISE = Double.parseDouble(System.getProperty("noise", "0.25"));

  @Test
  void measure(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      var monitoring = new Monitoring(machine, site, new Shop(NOISE));
      var random = new Random(1);
      LongSupplier delay = () -> Math.round(500 * Math.exp(0.3 * random.nextGaussian()));
      Stub prometheus = machine.own(Stub.inFrontOf(monitoring.prometheus, delay));
      site.tools("prometheus", prometheus.url());
      site.edit("prometheus", "share_for: 10s\nmax_concurrency: 6", "max_concurrency: 10");
      site.edit("prometheus", "max_concurrency: 10", "max_concurrency: " + LIMIT);
      site.tools("alertmanager", machine.own(Stub.inFrontOf(monitoring.alertmanager, delay)).url());
      for (String mode : MODES) {
        site.forkline("namespace", "create", mode).exits(0);
        site.apply(mode, "upstream-outage");
      }
      submit(site);
      for (String mode : MODES) {
        report(site, mode, prometheus);
      }
      System.out.println(site.forkline("explain", "upstream-outage", "-n", "speculative").out());
      System.out.println(site.forkline("stats", "-n", "speculative").out());
    }
  }

  private static void submit(Site site) throws InterruptedException {
    var random = new Random(2);
    Instant start = Instant.now();
    for (int i = 0; i < WARM_UP + MEASURED; i++) {
      Thread.sleep(Duration.between(Instant.now(), start.plusMillis((long) i * GAP_MILLIS)));
      // Each alert has its own name, so that no workflow gets a silence for free.
      String input =
          "{'alertname': 'a%d', 'service': 'front-%d'}".formatted(i, random.nextInt(Shop.SERVICES));
      for (String mode : MODES) {
        String submission =
            "{'runbook': 'upstream-outage', 'mode': '%s', 'input': %s}".formatted(mode, input);
        site.cluster.workflows(mode).submit(mode + i, (ObjectNode) Site.json(submission));
      }
    }
  }

  private static void report(Site site, String mode, Stub prometheus) throws InterruptedException {
    long[] waits = new long[MEASURED];
    int queries = 0;
    for (int i = 0; i < MEASURED; i++) {
      String id = mode + (WARM_UP + i);
      JsonNode state = site.cluster.workflows(mode).await(id);
      Site.assertStatus(state, "completed");
      waits[i] = Duration.between(time(state, "started_at"), time(state, "ended_at")).toMillis();
      queries += prometheus.callsOf(id).size();
    }
    Arrays.sort(waits);
    System.out.printf(
        "%-12s mean %.0f ms, median %d ms, p90 %d ms, %.2f queries a workflow%n",
        mode,
        Arrays.stream(waits).average().orElseThrow(),
        waits[MEASURED / 2],
        waits[MEASURED * 9 / 10],
        (double) queries / MEASURED);
  }

  private static Instant time(JsonNode state, String field) {
    return Instant.parse(state.path(field).asText());
  }
}
