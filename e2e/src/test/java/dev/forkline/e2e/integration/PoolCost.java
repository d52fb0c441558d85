package dev.forkline.e2e.integration;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.client.Request;
import dev.forkline.runbook.Json;
import dev.forkline.transport.config.NodeConfig;
import dev.forkline.worker.Worker;
import dev.forkline.worker.secret.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures what a pool adds to a call, and what idle pools cost the coordinators. It is no test:
 * run it with {@code bin/test -pl e2e -am -Dtest=PoolCost}.
 */
class PoolCost {
  private static final int POOLS = 2_000;
  private static final int STEPS = 20;
  private static final int RUNS = 40;
  private static final Duration WINDOW = Duration.ofSeconds(8);

  @Test
  void measure(@TempDir Path directory) throws Exception {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try (var machine = new Machine(directory)) {
      var site = new Site(machine);
      timeCalls(machine, site);
      printCores(site, "With one pool");
      for (int i = 0; i < POOLS; i++) {
        NodeConfig config = NodeConfig.read(makePool(machine, site, "p" + i));
        for (String id : List.of("w0", "w1")) {
          machine.own(Worker.start(id, config, Secrets.ofPool(null)));
        }
      }
      machine.until("all are linked", () -> linked(site) > 2 * POOLS);
      printCores(site, "With " + POOLS + " more of two workers");
    }
  }

  private static Path makePool(Machine machine, Site site, String name) throws Exception {
    JsonNode pool =
        site.cluster.send(Request.to("namespaces", "default", "pools", name).put(Site.json("{}")));
    return machine.write(
        name + ".yaml",
        "{role: worker, id: w0, connect: %s, token: %s, allow: [127.0.0.1]}"
            .formatted(
                site.apis.stream().map(api -> "'" + api + "'").toList(),
                pool.path("token").asText()));
  }

  private static int linked(Site site) throws InterruptedException {
    return site.cluster.send(Request.to("cluster")).path("pools").findValues("id").size();
  }

  private static void timeCalls(Machine machine, Site site) throws Exception {
    machine.serve(
        machine.command(
            Machine.ROOT.resolve("bin/forkline"), "node", makePool(machine, site, "busy")));
    Stub tool = machine.own(new Stub(_ -> new Stub.Answer(200, "1")));
    var millis = new TreeMap<String, List<Double>>();
    for (String effect : List.of("read", "write")) {
      for (String pool : List.of("", ", pool: busy")) {
        String name = effect + (pool.isEmpty() ? "-own" : "-pooled");
        millis.put(name, new ArrayList<>());
        machine.write(
            "definitions/" + name + ".yaml",
            "{kind: tool, name: %1$s, effect: %2$s, url: '%3$s'%4$s}\n---\n{kind: runbook, name: %1$s, steps: %5$s}"
                .formatted(
                    name,
                    effect,
                    tool.url(),
                    pool,
                    IntStream.range(0, STEPS)
                        .mapToObj(i -> "{id: s%d, tool: %s}".formatted(i, name))
                        .toList()));
      }
    }
    site.apply("default");
    for (int run = 0; run < RUNS; run++) {
      for (var each : millis.entrySet()) {
        String id = each.getKey() + run;
        long began = System.nanoTime();
        site.cluster.send(
            Request.to("namespaces", "default", "workflows", id)
                .put(Site.json("{'runbook': '%s', 'mode': 'serial'}".formatted(each.getKey()))));
        Site.assertStatus(site.workflows.await(id), "completed");
        each.getValue().add((System.nanoTime() - began) / 1e6 / STEPS);
        tool.calls.clear();
      }
    }
    millis.forEach(
        (name, all) ->
            System.out.printf(
                "%s: %.2f ms a step at p50%n", name, all.stream().sorted().toList().get(RUNS / 2)));
  }

  private static void printCores(Site site, String when) throws Exception {
    for (int window = 0; window < 3; window++) {
      Duration before = cpuOfCoordinators(site);
      Thread.sleep(WINDOW);
      double cores = (double) cpuOfCoordinators(site).minus(before).toMillis() / WINDOW.toMillis();
      System.out.printf("%s: %.2f cores, %d workers linked%n", when, cores, linked(site));
    }
  }

  private static Duration cpuOfCoordinators(Site site) throws IOException {
    return Json.parse(Files.readString(site.directory.resolve("cluster.json")))
        .tree()
        .path("nodes")
        .valueStream()
        .filter(node -> node.has("api"))
        .map(
            node ->
                ProcessHandle.of(node.path("pid").asLong())
                    .orElseThrow()
                    .info()
                    .totalCpuDuration()
                    .orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
