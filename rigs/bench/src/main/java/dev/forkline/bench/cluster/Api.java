package dev.forkline.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.bench.http.Http;
import dev.forkline.bench.tools.Micros;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cluster's HTTP API. Spreads requests over the nodes, and asks again as the API says to. */
public final class Api {
  private static final double PAUSE_SECONDS = 0.2;
  private static final int MAX_CAUSES = 50;

  /** What differs between answers of one cause: the fields around the detail, URLs and numbers. */
  private static final Pattern PARTICULARS =
      Pattern.compile("^.*\"detail\":\"|\".*$|https?://\\S+|\\d+");

  private final Coordinators nodes;
  private final Map<String, String> headers;
  private final LongAdder retries = new LongAdder();
  private final LongAdder refusals = new LongAdder();
  private final Map<String, Long> causes = new ConcurrentHashMap<>();

  public Api(Http http, Cluster cluster) {
    this(new Coordinators(http, cluster.apis()), cluster.token());
  }

  private Api(Coordinators nodes, String token) {
    this.nodes = nodes;
    headers = Map.of("Authorization", "Bearer " + token);
  }

  /** The same connections, with another token. */
  public Api as(String token) {
    return new Api(nodes, token);
  }

  /** Requests that had to be sent again. */
  public long retries() {
    return retries.sum();
  }

  /** Those of them that had got 429. */
  public long refusals() {
    return refusals.sum();
  }

  /** How many were sent again for each reason, since this client was made. */
  public Map<String, Long> causesOfRetries() {
    return new TreeMap<>(causes);
  }

  private void countCause(Http.Answer answer) {
    var cause =
        answer.status()
            + " "
            + PARTICULARS.matcher(new String(answer.body(), UTF_8)).replaceAll("");
    causes.merge(
        causes.size() < MAX_CAUSES || causes.containsKey(cause) ? cause : "other", 1L, Long::sum);
  }

  /** The first 2xx answer to a request below {@code /v1/namespaces/}; any refusal is thrown. */
  public Http.Answer ask(HttpMethod method, String path, @Nullable Object body, long deadline)
      throws IOException {
    return ask(method, path, headers, body, deadline);
  }

  /** A PUT whose answer may be held for so long. */
  public Http.Answer putAndWait(String path, Object body, long seconds, long deadline)
      throws IOException {
    var all = new HashMap<>(headers);
    all.put("Prefer", "wait=" + seconds);
    return ask(HttpMethod.PUT, path, all, body, deadline);
  }

  private Http.Answer ask(
      HttpMethod method,
      String path,
      Map<String, String> sent,
      @Nullable Object body,
      long deadline)
      throws IOException {
    for (int tries = 1; ; tries++) {
      var answer = send(method, path, sent, body);
      if (answer.ok()) {
        return answer;
      }
      if (!isPassing(answer) || Micros.now() > deadline) {
        var problem = method + " " + path + ": " + answer.describe();
        if (isPassing(answer)) {
          throw new OutOfPatience(problem);
        }
        throw answer.status() == 410 ? new HistoryDropped(problem) : new IOException(problem);
      }
      retries.increment();
      countCause(answer);
      refusals.add(answer.status() == 429 ? 1 : 0);
      // After a 503 another node may do better at once. A 429 speaks for them all.
      if (answer.status() == 429 || tries % nodes.size() == 0) {
        Micros.sleep(retryAfter(answer));
      }
    }
  }

  public static boolean isPassing(Http.Answer answer) {
    return answer.status() == 429 || answer.status() == 503;
  }

  /** One try. A node that cannot be reached counts as one that answers 503. */
  public Http.Answer send(HttpMethod method, String path, @Nullable Object body) {
    return send(method, path, headers, body);
  }

  private Http.Answer send(
      HttpMethod method, String path, Map<String, String> sent, @Nullable Object body) {
    try {
      return nodes.send(method, "/v1/namespaces/" + path, sent, body);
    } catch (IOException e) {
      return new Http.Answer(503, null, false, ("no answer: " + e.getMessage()).getBytes(UTF_8));
    }
  }

  public static double retryAfter(Http.Answer answer) {
    var header = answer.retryAfter();
    return header != null && header.matches("\\d{1,4}")
        ? Math.max(PAUSE_SECONDS, Integer.parseInt(header))
        : PAUSE_SECONDS;
  }
}
