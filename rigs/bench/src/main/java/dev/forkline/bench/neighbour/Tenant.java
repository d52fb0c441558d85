package dev.forkline.bench.neighbour;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.bench.cluster.Api;
import dev.forkline.bench.cluster.Cluster;
import dev.forkline.bench.cluster.HistoryDropped;
import dev.forkline.bench.http.Http;
import dev.forkline.bench.neighbour.Fates.Fate;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Documents;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A namespace with its own tools, and a client on connections of its own. */
final class Tenant implements AutoCloseable {
  private static final double SETUP_SECONDS = 30;

  final String name;
  final Cluster cluster;
  final EchoTools tools;
  final Fates fates;
  private final Http http;
  private final Api api;

  Tenant(Cluster cluster, String name) throws IOException {
    this.cluster = cluster;
    this.name = name;
    tools = new EchoTools();
    fates = new Fates();
    http = new Http(null);
    api = new Api(http, cluster);
    define("", Map.of());
  }

  private Tenant(Tenant owner, String name, String token) {
    this.name = name;
    cluster = owner.cluster;
    tools = owner.tools;
    fates = owner.fates;
    http = owner.http;
    api = owner.api.as(token);
  }

  /** Another namespace, which shares this one's tool server, connections and fates. */
  Tenant in(String namespace, String token) {
    return new Tenant(this, namespace, token);
  }

  void defineTool(String tool, String effect, String url) throws IOException {
    define("/tools/" + tool, Map.of("kind", "tool", "name", tool, "effect", effect, "url", url));
  }

  void defineRunbook(List<Map<String, Object>> steps, @Nullable String output) throws IOException {
    var runbook = new HashMap<>(Map.of("kind", "runbook", "name", "job", "steps", steps));
    if (output != null) {
      runbook.put("output", output);
    }
    define("/runbooks/job", runbook);
  }

  /** Whether it was accepted. It is asked again until {@code deadline}, and at least once. */
  boolean submit(String id, Map<String, ?> input, long deadline) {
    return submit(id, "job", input, deadline);
  }

  boolean submit(String id, String runbook, Map<String, ?> input, long deadline) {
    var body = Map.of("runbook", runbook, "input", input);
    while (true) {
      long sent = Micros.now();
      var answer = api.send(HttpMethod.PUT, name + "/workflows/" + id, body);
      if (answer.ok()) {
        return true;
      }
      if (!Api.isPassing(answer)) {
        fates.add(Fate.WRONG, id + ": " + answer.describe());
        return false;
      }
      fates.timeRefusal(Micros.now() - sent);
      if (Micros.now() > deadline) {
        fates.add(Fate.REFUSED);
        return false;
      }
      Micros.sleep(Api.retryAfter(answer));
    }
  }

  /** Waits for the workflow to stop running, and says whether it is as the serial run. */
  boolean check(String id, Ending serial, long deadline) {
    try {
      while (true) {
        long seconds = Math.clamp((deadline - Micros.now()) / 1_000_000, 0, 60);
        var path = "/workflows/" + id + "?wait=" + seconds + "s";
        var seen = Ending.read(ask(HttpMethod.GET, path, null, deadline));
        if (seen.isOver() || seen.status().equals("in_doubt") || Micros.now() > deadline) {
          return fates.judge(id, seen, serial);
        }
        Micros.sleep(0.05); // A long poll on a waiting workflow comes back at once.
      }
    } catch (HistoryDropped e) {
      fates.add(Fate.DROPPED);
    } catch (IOException e) {
      fates.add(Fate.UNFINISHED, id + ": " + e.getMessage());
    }
    return false;
  }

  /** Waits until no workflow has this status, by listing, which fetches no outputs. */
  void awaitNone(String status, long deadline) throws IOException {
    while (!read("/workflows?limit=1&status=" + status, deadline).path("workflows").isEmpty()) {
      if (Micros.now() > deadline) {
        throw new IOException("some workflows are still " + status);
      }
      Micros.sleep(0.5);
    }
  }

  JsonNode read(String path, long deadline) throws IOException {
    return Documents.JSON.readTree(ask(HttpMethod.GET, path, null, deadline));
  }

  byte[] ask(HttpMethod method, String path, @Nullable Object body, long deadline)
      throws IOException {
    return api.ask(method, name + path, body, deadline).body();
  }

  /** Requests of any kind that got 429, 503 or no answer. */
  long refusals() {
    return api.retries() + fates.summary().refusals().count();
  }

  /** The size of the largest {@code /metrics} of any coordinator. */
  long largestScrape() throws IOException {
    var headers = Map.of("Authorization", "Bearer " + cluster.token());
    long bytes = 0;
    for (var node : cluster.apis()) {
      bytes =
          Math.max(
              bytes, http.send(HttpMethod.GET, node + "/metrics", headers, null).body().length);
    }
    return bytes;
  }

  void define(String path, Object body) throws IOException {
    ask(HttpMethod.PUT, path, body, Micros.now() + Micros.of(SETUP_SECONDS));
  }

  @Override
  public void close() {
    http.close();
    tools.close();
  }
}
