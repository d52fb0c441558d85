package dev.forkline.e2e.integration;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures thirty alerts at once over eight services, on a real Prometheus that takes ten queries
 * at a time, with a delay in front. The variants take turns, each in its own namespace.
 *
 * <p>{@code bin/test -pl e2e -am -Dtest=PrometheusStorm -Dseed=1}
 */
class PrometheusStorm {
  private static final int ALERTS = 30;
  private static final int SERVICES = 8;
  private static final int LESSONS = 3;
  private static final int ROUNDS = Integer.getInteger("rounds", 3);
  private static final long SEED = Long.getLong("seed", 1);

  /** Longer than share_for, so that no burst gets the replies of the one before. */
  private static final Duration REST = Duration.ofSeconds(11);

  /** {@code from} is replaced by {@code to} in the runbook. */
  private record Variant(String name, String mode, String from, String to) {}

  private static final List<Variant> VARIANTS =
      List.of(
          new Variant("parallel", "parallel", "prometheus-shared", "prometheus"),
          new Variant("guessing", "speculative", "prometheus-shared", "prometheus"),
          new Variant("parallel-shipped", "parallel", "", ""),
          new Variant("guessing-shipped", "speculative", "", ""),
          new Variant(
              "parallel-all", "parallel", "tool: prometheus\n", "tool: prometheus-shared\n"),
          new Variant(
              "guessing-all", "speculative", "tool: prometheus\n", "tool: prometheus-shared\n"));

  private record Stand(Site site, Stub prometheus) {}

  private volatile long medianMillis = 100;

  @Test
  void measure(@TempDir Path directory) throws Exception {
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      var monitoring = new Monitoring(machine, site, new Shop(0.1));
      var random = new Random(SEED);
      LongSupplier delay = () -> Math.round(medianMillis * Math.exp(0.4 * random.nextGaussian()));
      var stand = new Stand(site, machine.own(Stub.inFrontOf(monitoring.prometheus, delay)));
      site.tools("prometheus", stand.prometheus().url());
      site.edit("prometheus", "max_concurrency: 6", "max_concurrency: 10");
      site.tools("alertmanager", monitoring.alertmanager);
      site.forkline("limit", stand.prometheus().url().replace("http://", ""), 10).exits(0);
      for (Variant variant : VARIANTS) {
        define(machine, site, variant);
        burst(stand, variant, "warm", ALERTS);
      }
      medianMillis = 1_500;
      for (int lesson = 0; lesson < LESSONS; lesson++) {
        for (Variant variant : VARIANTS) {
          if (variant.mode().equals("speculative")) {
            burst(stand, variant, "lesson" + lesson, SERVICES);
          }
        }
      }
      Thread.sleep(REST);
      for (int round = 0; round < ROUNDS; round++) {
        for (Variant variant : VARIANTS) {
          System.out.println(burst(stand, variant, "round" + round, ALERTS));
        }
      }
    }
  }

  private static void define(Machine machine, Site site, Variant variant)
      throws IOException, InterruptedException {
    String text = Files.readString(Machine.ROOT.resolve("examples/runbooks/upstream-outage.yaml"));
    if (variant.name().endsWith("-all")) {
      text = text.replaceAll(" +time: .*\n", "");
    }
    machine.write("definitions/upstream-outage.yaml", text.replace(variant.from(), variant.to()));
    site.forkline("namespace", "create", variant.name()).exits(0);
    site.apply(variant.name());
  }

  private static String burst(Stand stand, Variant variant, String name, int alerts)
      throws Exception {
    int before = stand.prometheus().calls.size();
    List<Callable<Long>> runs =
        IntStream.range(0, alerts)
            .<Callable<Long>>mapToObj(
                alert ->
                    () -> waitMillis(stand.site(), variant, name + "-" + alert, alert % SERVICES))
            .toList();
    var waits = new ArrayList<Long>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var run : threads.invokeAll(runs)) {
        waits.add(run.get());
      }
    }
    waits.sort(null);
    return "%s %-16s median %d ms, longest %d ms, %d queries"
        .formatted(
            name,
            variant.name(),
            waits.get(alerts / 2),
            waits.getLast(),
            stand.prometheus().calls.size() - before);
  }

  private static long waitMillis(Site site, Variant variant, String id, int service)
      throws InterruptedException {
    String submission =
        "{'runbook': 'upstream-outage', 'mode': '%s', 'input': {'alertname': '%s', 'service': 'front-%d'}}"
            .formatted(variant.mode(), id, service);
    Instant start = Instant.now();
    site.cluster.workflows(variant.name()).submit(id, (ObjectNode) Site.json(submission));
    JsonNode state = site.cluster.workflows(variant.name()).await(id);
    Site.assertStatus(state, "completed");
    return Duration.between(start, Instant.now()).toMillis();
  }
}
