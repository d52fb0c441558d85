package dev.forkline.bench.neighbour;

import dev.forkline.bench.report.Spread;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Namespaces of ten tools and ten runbooks, no two alike. The n-th gets 1/n of the first's traffic,
 * and sends it with a token of its own.
 */
final class Crowd {
  static final int STEPS = 8;

  private static final int EACH = 10;
  private static final int REPLY_BYTES = 2_000;
  private static final int TOOL_MILLIS = 100;
  private static final int DEFINERS = 128;
  private static final double PATIENCE_SECONDS = 120;

  /** {@code rate} is in workflows a second. */
  record Traffic(double rate, double seconds, long seed) {}

  private final List<Tenant> tenants = new ArrayList<>();
  private final double[] weightsSoFar;
  private final SplittableRandom random;
  private long nextId;

  /** Defines them all, with the tools and the connections of {@code admin}. */
  Crowd(Tenant admin, int count, long seed) throws IOException {
    random = new SplittableRandom(seed);
    weightsSoFar = IntStream.rangeClosed(1, count).mapToDouble(n -> 1.0 / n).toArray();
    Arrays.parallelPrefix(weightsSoFar, Double::sum);
    var jobs =
        IntStream.range(0, count).<Callable<Tenant>>mapToObj(n -> () -> define(admin, "t" + n));
    try (var threads = Executors.newFixedThreadPool(DEFINERS, Thread.ofVirtual().factory())) {
      for (var defined : threads.invokeAll(jobs.toList())) {
        tenants.add(defined.get());
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("could not define the namespaces: " + e.getMessage(), e);
    }
  }

  private static Tenant define(Tenant admin, String name) throws IOException {
    Tenant tenant = admin.in(name, admin.cluster.token());
    tenant.define("", Map.of());
    for (int i = 0; i < EACH; i++) {
      tenant.define("/tools/tool" + i, tool(admin, name, i));
    }
    for (int i = 0; i < EACH; i++) {
      tenant.define("/runbooks/job" + i, Map.of("steps", steps(name, i)));
    }
    var route = Map.of("match", Map.of("team", name), "runbook", "job0");
    tenant.define("/alert-routes", Map.of("routes", List.of(route)));
    var request = Map.of("name", name + "-client", "role", "run");
    var made = tenant.ask(HttpMethod.POST, "/tokens", request, Micros.now() + Micros.of(30));
    return admin.in(name, Documents.JSON.readTree(made).path("token").asText());
  }

  /** The last one writes. Three declare a limit, which no run reaches. */
  private static Map<String, Object> tool(Tenant admin, String namespace, int number) {
    var url = admin.tools.url(200, REPLY_BYTES, TOOL_MILLIS) + "/" + namespace + "/" + number;
    var tool = new HashMap<String, Object>();
    tool.put("effect", number == EACH - 1 ? "write" : "read");
    tool.put("url", url);
    switch (number) {
      case 0, 4 -> tool.put("max_concurrency", 10_000);
      case EACH - 1 -> tool.put("max_rate", 10_000);
      default -> {}
    }
    return tool;
  }

  /** Each step has an expression that no other runbook has. */
  private static List<Map<String, Object>> steps(String namespace, int runbook) {
    var steps = new ArrayList<Map<String, Object>>();
    for (int i = 0; i < STEPS; i++) {
      var query = "${{ 'errors{team=" + namespace + ",check=" + runbook + "." + i + "} by '";
      var args = Map.of("tag", Chain.tag(i), "query", query + " + input.service }}");
      int tool = i == STEPS - 1 ? EACH - 1 : (runbook + i) % (EACH - 1);
      steps.add(Map.of("id", "s" + i, "tool", "tool" + tool, "args", args));
    }
    return steps;
  }

  /** Returns the waits, once every workflow has ended and been checked. */
  Spread send(double rate, double seconds) {
    var waits = new SynchronizedHistogram(3);
    long start = Micros.now();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int n = 0; n < rate * seconds; n++) {
        long due = start + Micros.of(n / rate);
        double weight = random.nextDouble(weightsSoFar[weightsSoFar.length - 1]);
        int found = Arrays.binarySearch(weightsSoFar, weight);
        Tenant tenant = tenants.get(found < 0 ? -found - 1 : found);
        var runbook = "job" + random.nextInt(EACH);
        var input = Map.of("service", "service-" + random.nextInt(20));
        var id = "w" + nextId++;
        Micros.sleepUntil(due);
        threads.execute(
            () -> {
              long deadline = due + Micros.of(PATIENCE_SECONDS);
              if (tenant.submit(id, runbook, input, deadline)) {
                tenant.check(id, Chain.serialRun(id, STEPS, REPLY_BYTES), deadline);
              }
              waits.recordValue(Micros.now() - due);
            });
      }
    }
    return Spread.of(waits);
  }
}
