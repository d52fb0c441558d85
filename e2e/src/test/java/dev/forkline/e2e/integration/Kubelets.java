package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for what a real control plane lacks here: machines in three zones that run one
 * namespace's pods, their volumes, and DNS.
 */
final class Kubelets implements AutoCloseable {
  private static final long PAUSE_MILLIS = 250;
  private static final int HOSTS_BYTES = 2_048;

  final PodNetwork network;

  /** By name. */
  final Map<String, Pod> running = new ConcurrentHashMap<>();

  /** Each exit, failed liveness probe and kill that a kubelet would have met. */
  final Queue<String> troubles = new ConcurrentLinkedQueue<>();

  private final Machine machine;
  private final Kubernetes api;
  private final String namespace;
  private final Path hosts;
  private final Set<String> seen = new HashSet<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  Kubelets(Machine machine, Kubernetes api, String namespace) throws Exception {
    this.machine = machine;
    this.api = api;
    this.namespace = namespace;
    network = new PodNetwork(machine);
    hosts = machine.write("hosts", "");
    machine.write("resolv.conf", "nameserver 127.0.0.1\n");
    // The scheduler would rather put two pods into zone a, whose machines are larger.
    for (String node : List.of("a1", "a2", "b1", "c1")) {
      addNode(node, node.substring(0, 1), node.startsWith("a") ? 64 : 8);
    }
    for (int i = 0; i < 12; i++) {
      api.create(
          "/api/v1/persistentvolumes",
          "{metadata: {name: v%d}, spec: {capacity: {storage: 40Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}}"
              .formatted(i));
    }
    spawn(this::watch);
  }

  /** The addresses to which a Service leads. */
  List<JsonNode> endpoints(String service) throws IOException, InterruptedException {
    return api.get(
            "/apis/discovery.k8s.io/v1/namespaces/%s/endpointslices?labelSelector=kubernetes.io/service-name=%s"
                .formatted(namespace, service))
        .path("items")
        .valueStream()
        .flatMap(slice -> slice.path("endpoints").valueStream())
        .filter(endpoint -> endpoint.at("/conditions/ready").asBoolean())
        .toList();
  }

  @Override
  public void close() throws InterruptedException {
    threads.shutdownNow();
    assertThat(threads.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
  }

  private void addNode(String name, String zone, int cores) throws Exception {
    api.create(
        "/api/v1/nodes",
        "metadata: {name: %s, labels: {kubernetes.io/hostname: %1$s, topology.kubernetes.io/zone: %s}}"
            .formatted(name, zone));
    api.patch("/api/v1/nodes/" + name, "{'spec': {'taints': null}}");
    api.patch(
        "/api/v1/nodes/" + name + "/status",
        "{'status': {'allocatable': {'cpu': '%d', 'memory': '%dGi', 'pods': '20'}}}"
            .formatted(cores, 4 * cores));
  }

  private void spawn(Callable<@Nullable Void> task) {
    threads.execute(
        () -> {
          try {
            task.call();
          } catch (Exception | AssertionError e) {
            if (!threads.isShutdown()) {
              troubles.add(e.toString());
            }
          }
        });
  }

  private @Nullable Void watch() throws Exception {
    while (true) {
      for (JsonNode pod : api.get(pods()).path("items")) {
        if (pod.path("spec").has("nodeName") && seen.add(pod.at("/metadata/uid").asText())) {
          var started = new Pod(machine, api, network, hosts, pod);
          spawn(() -> run(started));
        }
      }
      publishNames();
      Thread.sleep(PAUSE_MILLIS);
    }
  }

  /** In place and at one length, since each pod has this very file open to it. */
  private void publishNames() throws IOException, InterruptedException {
    var text = new StringBuilder("127.0.0.1 localhost\n");
    for (JsonNode service : api.get(in("services")).path("items")) {
      String name = service.at("/metadata/name").asText();
      if (service.at("/spec/clusterIP").asText().equals("None")) {
        for (JsonNode endpoint : endpoints(name)) {
          text.append(
              "%s %s.%s.%s.svc.cluster.local\n"
                  .formatted(
                      endpoint.at("/addresses/0").asText(),
                      endpoint.path("hostname").asText(),
                      name,
                      namespace));
        }
      }
    }
    Files.write(
        hosts, text.repeat('\n', HOSTS_BYTES - text.length()).toString().getBytes(UTF_8), WRITE);
  }

  private @Nullable Void run(Pod pod) throws Exception {
    String path = pods() + "/" + pod.name;
    running.put(pod.name, pod);
    try {
      report(path, pod, false);
      var probing = new FutureTask<>(() -> probe(path, pod));
      threads.execute(probing);
      while (!api.get(path).path("metadata").has("deletionTimestamp")) {
        if (!pod.isAlive()) {
          throw new AssertionError(pod.name + " has exited. " + pod.log());
        }
        if (probing.isDone()) {
          probing.get();
        }
        pod.project();
        Thread.sleep(2 * PAUSE_MILLIS);
      }
      probing.cancel(true);
      // One with no probes is idle, and its `sleep` takes no signal.
      if (!pod.stop() && pod.probe("liveness") != null) {
        troubles.add(pod.name + " outlasted its grace period. " + pod.log());
      }
      running.remove(pod.name);
      api.delete(path + "?gracePeriodSeconds=0");
      return null;
    } finally {
      pod.kill();
    }
  }

  private @Nullable Void probe(String path, Pod pod) throws Exception {
    JsonNode startup = pod.probe("startup");
    JsonNode liveness = pod.probe("liveness");
    JsonNode readiness = pod.probe("readiness");
    if (startup == null || liveness == null || readiness == null) {
      report(path, pod, true);
      Thread.sleep(Duration.ofDays(1));
      return null;
    }
    for (int failures = 1; !pod.passes(startup); failures++) {
      assertThat(failures).as("failed startup probes").isLessThan(threshold(startup));
      Thread.sleep(Duration.ofSeconds(period(startup)));
    }
    int unready = threshold(readiness);
    int dead = 0;
    for (int second = 0; ; second++) {
      if (second % period(readiness) == 0) {
        unready = pod.passes(readiness) ? 0 : unready + 1;
        report(path, pod, unready < threshold(readiness));
      }
      if (second % period(liveness) == 0) {
        dead = pod.passes(liveness) ? 0 : dead + 1;
        assertThat(dead).as("failed liveness probes").isLessThan(threshold(liveness));
      }
      Thread.sleep(Duration.ofSeconds(1));
    }
  }

  private static int period(JsonNode probe) {
    return probe.path("periodSeconds").asInt();
  }

  private static int threshold(JsonNode probe) {
    return probe.path("failureThreshold").asInt();
  }

  private void report(String path, Pod pod, boolean ready) throws Exception {
    api.patch(
        path + "/status",
        "{'status': {'phase': 'Running', 'podIP': '%s', 'podIPs': [{'ip': '%1$s'}], 'conditions': [{'type': 'Ready', 'status': '%s'}]}}"
            .formatted(pod.address(), ready ? "True" : "False"));
  }

  private String pods() {
    return in("pods");
  }

  private String in(String kind) {
    return "/api/v1/namespaces/" + namespace + "/" + kind;
  }
}
