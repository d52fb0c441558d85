package dev.forkline.client;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.client.ForklineException.Refused;
import dev.forkline.client.ForklineException.Unavailable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to whichever coordinator answers. Any thread may use it.
 *
 * {@snippet :
 * try (var cluster = Cluster.at(List.of(URI.create("http://127.0.0.1:7400")), token)) {
 *   Workflows workflows = cluster.workflows("default");
 *   workflows.submit("inc-4711", "checkout-errors", input);
 *   JsonNode state = workflows.await("inc-4711");
 * }
 * }
 */
public final class Cluster implements AutoCloseable {
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);
  private static final Duration CONNECT_TIME = Duration.ofSeconds(2);
  private static final Duration ANSWER_TIME = Duration.ofSeconds(10);
  private static final long LOOK_EVERY_MILLIS = 150;
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  /** Numbers stay as the tools wrote them. */
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final List<URI> nodes;
  private final String token;
  private final Duration patience;
  private final HttpClient http;
  private final Health health;
  private final AtomicInteger preferred = new AtomicInteger();

  /**
   * Connects only when the first request is sent.
   *
   * @param patience how long one request is tried again before it is given up
   * @param tls null to trust what the JDK trusts
   */
  public Cluster(List<URI> nodes, String token, Duration patience, @Nullable SSLContext tls) {
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("Name at least one coordinator.");
    }
    if (!token.matches("[ -~]+")) { // The JDK's own refusal would quote the token.
      throw new IllegalArgumentException("A token is one line of printable ASCII.");
    }
    this.nodes = List.copyOf(nodes);
    this.token = token;
    this.patience = patience;
    var builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIME);
    if (tls != null) {
      builder.sslContext(tls);
    } else if (nodes.stream().allMatch(node -> "http".equals(node.getScheme()))) {
      builder.sslContext(trustingNobody());
    }
    this.http = builder.build();
    health = new Health(http, nodes.stream().map(node -> address(node, "/healthz")).toList());
  }

  /** The client would read all of the JDK's authorities even for plain HTTP, which is slow. */
  private static SSLContext trustingNobody() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has TLS.", e);
    }
  }

  /** With the default patience and trust. */
  public static Cluster at(List<URI> nodes, String token) {
    return new Cluster(nodes, token, DEFAULT_PATIENCE, null);
  }

  public Workflows workflows(String namespace) {
    return new Workflows(this, namespace);
  }

  /**
   * Deletes a namespace for good, with its definitions and tokens. It needs an admin of the
   * cluster.
   *
   * @throws Refused with 409 while it has an open workflow
   */
  public void deleteNamespace(String namespace) throws InterruptedException {
    send(Request.to("namespaces", namespace).delete().safeToRepeat());
  }

  /** Follows {@code next} through every page, and answers with all their {@code list}s as one. */
  public JsonNode sendForAll(Request request, String list) throws InterruptedException {
    var all = JsonNodeFactory.instance.objectNode();
    var items = all.putArray(list);
    String cursor = null;
    do {
      JsonNode page = send(request.with("cursor", cursor));
      page.path(list).forEach(items::add);
      cursor = page.path("next").textValue();
    } while (cursor != null);
    return all;
  }

  /**
   * The body of a successful answer; a missing node if it has none.
   *
   * @throws Refused for an answer that asking again would not change
   * @throws Unavailable once patience has run out, or a request that must not be repeated got no
   *     answer
   */
  public JsonNode send(Request request) throws InterruptedException {
    return send(request, null);
  }

  /** Like {@link #send}, but the body of a successful answer replaces what this file holds. */
  public void download(Request request, Path file) throws InterruptedException {
    send(request, file);
  }

  private JsonNode send(Request request, @Nullable Path file) throws InterruptedException {
    long deadline = 0;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      Setback best = null;
      int first = preferred.get();
      for (int i = 0; i < nodes.size(); i++) {
        int node = (first + i) % nodes.size();
        try {
          return ask(node, request, file);
        } catch (Setback setback) {
          leave(node);
          // A node's own reason says more than another's silence.
          best = best != null && best.getCause() == null ? best : setback;
        }
      }
      if (pause == FIRST_PAUSE_MILLIS) { // Patience starts now, not while a long poll was held.
        deadline = System.nanoTime() + patience.toNanos();
      }
      backOff(requireNonNull(best), pause, deadline - System.nanoTime());
    }
  }

  private static void backOff(Setback setback, long pauseMillis, long nanosLeft)
      throws InterruptedException {
    long millis =
        Math.max(setback.retryAfterMillis, pauseMillis)
            + ThreadLocalRandom.current().nextLong(pauseMillis);
    if (TimeUnit.MILLISECONDS.toNanos(millis) > nanosLeft) {
      throw new Unavailable(String.valueOf(setback.getMessage()), setback.getCause());
    }
    Thread.sleep(millis);
  }

  private void leave(int node) {
    preferred.compareAndSet(node, (node + 1) % nodes.size());
  }

  private JsonNode ask(int index, Request request, @Nullable Path file)
      throws Setback, InterruptedException {
    URI node = nodes.get(index);
    HttpResponse<byte[]> response = exchange(node, request, file);
    if (Health.saysSick(response)) {
      leave(index);
    }
    int status = response.statusCode();
    JsonNode body = parse(response.body());
    if (status / 100 == 2 && (status == 204 || file != null || !body.isMissingNode())) {
      return body;
    }
    String reason = node + ": " + body.path("detail").asText("unexpected answer " + status);
    if (status == 429 || (status == 503 && request.repeatable())) {
      String seconds = response.headers().firstValue("Retry-After").orElse("");
      throw new Setback(
          reason, seconds.matches("[0-9]{1,6}") ? 1000 * Long.parseLong(seconds) : 0, null);
    }
    if (status / 100 == 3 || (status / 100 == 4 && status != 408)) {
      throw new Refused(status, body);
    }
    throw unknownOutcome(request, reason, null);
  }

  private HttpResponse<byte[]> exchange(URI node, Request request, @Nullable Path file)
      throws Setback, InterruptedException {
    JsonNode body = request.body();
    var deadline = new AtomicLong(System.nanoTime() + ANSWER_TIME.plus(request.held()).toNanos());
    var answer =
        http.sendAsync(
            HttpRequest.newBuilder(address(node, request.target()))
                .header("Authorization", "Bearer " + token)
                .header("Content-Type", "application/json")
                .method(
                    request.method(),
                    body == null
                        ? BodyPublishers.noBody()
                        : BodyPublishers.ofString(body.toString()))
                .build(),
            head -> file != null && head.statusCode() == 200 ? saveTo(file) : collect(deadline));
    try {
      return await(answer, node, deadline, request.repeatable() && file == null);
    } catch (TimeoutException e) {
      throw unknownOutcome(request, node + ": no answer in time", e);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case ConnectException _, HttpConnectTimeoutException _ ->
            new Setback(node + ": cannot connect", 0, e);
        case SSLHandshakeException refusal ->
            new Setback(node + ": TLS failed: " + refusal.getMessage(), 0, e);
        case null, default -> unknownOutcome(request, node + ": the connection broke", e);
      };
    } finally {
      answer.cancel(true);
    }
  }

  /** The JDK's own time-out ends with the headers, and a node may stall after them. */
  private <T> T await(Future<T> answer, URI node, AtomicLong deadline, boolean mayMove)
      throws ExecutionException, InterruptedException, TimeoutException {
    while (true) {
      try {
        return answer.get(LOOK_EVERY_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        boolean stalled = mayMove && nodes.size() > 1 && health.hasStalled(nodes.indexOf(node));
        if (stalled || System.nanoTime() - deadline.get() > 0) {
          throw e;
        }
      }
    }
  }

  private static URI address(URI node, String target) {
    return URI.create(node.toString().replaceAll("/+$", "") + target);
  }

  /** A large answer may take as long as it likes, while it keeps coming. */
  private static BodySubscriber<byte[]> collect(AtomicLong deadline) {
    var body = new ByteArrayOutputStream();
    return BodySubscribers.mapping(
        BodySubscribers.ofByteArrayConsumer(
            part -> {
              part.ifPresent(body::writeBytes);
              deadline.set(System.nanoTime() + ANSWER_TIME.toNanos());
            }),
        _ -> body.toByteArray());
  }

  private static BodySubscriber<byte[]> saveTo(Path file) {
    return BodySubscribers.mapping(
        BodySubscribers.ofFile(file, CREATE, WRITE, TRUNCATE_EXISTING), _ -> new byte[0]);
  }

  private static Setback unknownOutcome(Request request, String reason, @Nullable Throwable cause) {
    if (!request.repeatable()) {
      throw new Unavailable(reason + " (the request may have taken effect, so check first)", cause);
    }
    return new Setback(reason, 0, cause);
  }

  private static JsonNode parse(byte[] body) {
    try {
      return body.length < LargeAnswer.MIN_BYTES
          ? JSON.readTree(body)
          : new LargeAnswer(JSON, body).tree();
    } catch (IOException e) {
      return MissingNode.getInstance(); // Such as a proxy's error page.
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /** One node did not help, and another may be asked. */
  private static final class Setback extends Exception {
    private static final long serialVersionUID = 1;
    private final long retryAfterMillis;

    Setback(String reason, long retryAfterMillis, @Nullable Throwable cause) {
      super(reason, cause);
      this.retryAfterMillis = retryAfterMillis;
    }
  }
}
