package dev.forkline.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.http.Http;
import dev.forkline.bench.tools.Micros;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A cluster's HTTP API. Spreads requests over the nodes, and asks again as the API says to. */
public final class Api {
  private static final double AVOID_SECONDS = 2;
  private static final double PAUSE_SECONDS = 0.2;

  private final Http http;
  private final List<String> nodes;
  private final Map<String, String> headers;
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicLongArray avoidedUntil;
  private final LongAdder retries = new LongAdder();

  public Api(Http http, Cluster cluster) {
    this.http = http;
    nodes = cluster.apis().stream().map(url -> url.replaceAll("/+$", "")).toList();
    headers = Map.of("Authorization", "Bearer " + cluster.token());
    avoidedUntil = new AtomicLongArray(nodes.size());
  }

  /** Requests that had to be sent again. */
  public long retries() {
    return retries.sum();
  }

  /** The first 2xx answer to a request below {@code /v1/namespaces/}; any refusal is thrown. */
  public Http.Answer ask(HttpMethod method, String path, @Nullable Object body, long deadline)
      throws IOException {
    for (int tries = 1; ; tries++) {
      var answer = send(method, path, body);
      if (answer.ok()) {
        return answer;
      }
      boolean passing = answer.status() == 429 || answer.status() == 503;
      if (!passing || Micros.now() > deadline) {
        var problem = method + " " + path + ": " + answer.describe();
        throw answer.status() == 410 ? new HistoryDropped(problem) : new IOException(problem);
      }
      retries.increment();
      // After a 503 another node may do better at once. A 429 speaks for them all.
      if (answer.status() == 429 || tries % nodes.size() == 0) {
        Micros.sleep(retryAfter(answer));
      }
    }
  }

  /** A node that cannot be reached counts as one that answers 503. */
  private Http.Answer send(HttpMethod method, String path, @Nullable Object body) {
    int node = nextNode();
    try {
      var answer = http.send(method, nodes.get(node) + "/v1/namespaces/" + path, headers, body);
      avoid(node, answer.sick());
      return answer;
    } catch (IOException e) {
      avoid(node, true);
      return new Http.Answer(503, null, false, ("no answer to " + e.getMessage()).getBytes(UTF_8));
    }
  }

  private int nextNode() {
    int first = Math.floorMod(turn.getAndIncrement(), nodes.size());
    for (int i = 0; i < nodes.size(); i++) {
      int node = (first + i) % nodes.size();
      long until = avoidedUntil.get(node);
      if (until == 0) {
        return node;
      }
      long now = Micros.now();
      if (until < now && avoidedUntil.compareAndSet(node, until, now + Micros.of(AVOID_SECONDS))) {
        Thread.startVirtualThread(() -> probe(node));
      }
    }
    return first;
  }

  /** No workflow's request is spent on this, since it may wait long for a connection. */
  private void probe(int node) {
    try {
      avoid(node, http.send(HttpMethod.GET, nodes.get(node) + "/healthz", Map.of(), null).sick());
    } catch (IOException stillAway) {
      avoid(node, true);
    }
  }

  private void avoid(int node, boolean avoided) {
    avoidedUntil.set(node, avoided ? Micros.now() + Micros.of(AVOID_SECONDS) : 0);
  }

  private static double retryAfter(Http.Answer answer) {
    var header = answer.retryAfter();
    return header != null && header.matches("\\d{1,4}")
        ? Math.max(PAUSE_SECONDS, Integer.parseInt(header))
        : PAUSE_SECONDS;
  }
}
