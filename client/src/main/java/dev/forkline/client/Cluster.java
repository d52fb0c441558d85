package dev.forkline.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.forkline.client.ForklineException.Refused;
import dev.forkline.client.ForklineException.Unavailable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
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

  /** What each node still gets once patience has run out, since one of them may be well. */
  private static final Duration LAST_ANSWER_TIME = Duration.ofSeconds(2);

  private static final long SLOW_BYTES_PER_SECOND = 64 << 10;

  /** A coordinator waits no longer for a body. */
  private static final long MAX_UPLOAD_SECONDS = 30;

  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 2_000;

  /** Numbers stay as the tools wrote them, and a key may be as long as a cluster lets it be. */
  private static final ObjectMapper JSON =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
                  .build())
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private final List<URI> nodes;
  private final String token;
  private final Duration patience;
  private final HttpClient http;
  private final Health health;
  private final ShardLeads leads;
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
      // The client would set up TLS even for plain HTTP, which is slow.
      builder.sslContext(new SSLContext(null, null, "none") {}).sslParameters(new SSLParameters());
    }
    this.http = builder.build();
    health = new Health(http, nodes.stream().map(node -> address(node, "/healthz")).toList());
    leads =
        new ShardLeads(
            http, nodes.stream().map(node -> address(node, "/healthz?leads=true")).toList());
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
   * @throws Unavailable once patience has run out, or a try at a change got no answer and either
   *     must not be repeated or was then refused
   */
  public JsonNode send(Request request) throws InterruptedException {
    return send(request, null);
  }

  /**
   * Like {@link #send}, but the body of a successful answer replaces what this file holds. It may
   * pause for as long as the request may be held.
   *
   * @throws UncheckedIOException if the file cannot be written
   */
  public void download(Request request, Path file) throws InterruptedException {
    send(request, file);
  }

  /** One request, over all its tries. */
  private static final class Errand {
    final Request request;
    final @Nullable Path file;
    final String id = UUID.randomUUID().toString();
    final long startedAt = System.nanoTime();

    /** Whether a try may have taken effect, or may still. */
    boolean inDoubt;

    /** Null until a try has failed, so that a long poll uses up no patience while it is held. */
    @Nullable Long deadline;

    Errand(Request request, @Nullable Path file) {
      this.request = request;
      this.file = file;
    }

    boolean mayHaveChanged() {
      return inDoubt && !request.method().equals("GET");
    }

    long failed(Duration patience) {
      if (deadline == null) {
        long now = System.nanoTime();
        long overdue =
            Math.clamp(now - startedAt - request.held().toNanos(), 0, ANSWER_TIME.toNanos());
        deadline = now - overdue + patience.toNanos();
      }
      return deadline;
    }

    Duration answerTime() {
      return deadline == null
          ? ANSWER_TIME
          : Duration.ofNanos(
              Math.clamp(
                  deadline - System.nanoTime(), LAST_ANSWER_TIME.toNanos(), ANSWER_TIME.toNanos()));
    }
  }

  private JsonNode send(Request request, @Nullable Path file) throws InterruptedException {
    var errand = new Errand(request, file);
    long deadline = 0;
    for (long pause = FIRST_PAUSE_MILLIS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      Setback best = null;
      int first = firstFor(request);
      for (int i = 0; i < nodes.size(); i++) {
        int node = (first + i) % nodes.size();
        try {
          return ask(node, errand);
        } catch (Setback setback) {
          leave(node);
          deadline = errand.failed(patience);
          // A node's own reason says more than another's silence.
          best = best != null && best.getCause() == null ? best : setback;
        }
      }
      backOff(errand, requireNonNull(best), pause, deadline - System.nanoTime());
    }
  }

  private static void backOff(Errand errand, Setback setback, long pauseMillis, long nanosLeft)
      throws InterruptedException {
    long millis =
        Math.max(setback.retryAfterMillis, pauseMillis)
            + ThreadLocalRandom.current().nextLong(pauseMillis);
    if (TimeUnit.MILLISECONDS.toNanos(millis) > nanosLeft) {
      throw new Unavailable(
          String.valueOf(setback.getMessage()), errand.mayHaveChanged(), setback.getCause());
    }
    Thread.sleep(millis);
  }

  private int firstFor(Request request) {
    String workflow = request.repeatable() ? request.workflow() : null;
    return workflow == null ? preferred.get() : leads.leaderOf(workflow).orElseGet(preferred::get);
  }

  private void leave(int node) {
    leads.forget(node);
    preferred.compareAndSet(node, (node + 1) % nodes.size());
  }

  private JsonNode ask(int index, Errand errand) throws Setback, InterruptedException {
    Request request = errand.request;
    URI node = nodes.get(index);
    HttpResponse<byte[]> response = exchange(index, errand);
    if (Health.saysSick(response)) {
      leave(index);
    }
    int status = response.statusCode();
    JsonNode body = parse(response.body());
    if (status / 100 == 2 && (status == 204 || errand.file != null || !body.isMissingNode())) {
      return body;
    }
    String reason = node + ": " + body.path("detail").asText("unexpected answer " + status);
    if (status == 429 || (status == 503 && request.repeatable())) {
      errand.inDoubt = errand.inDoubt || status == 503;
      String seconds = response.headers().firstValue("Retry-After").orElse("");
      throw new Setback(
          reason, seconds.matches("[0-9]{1,6}") ? 1000 * Long.parseLong(seconds) : 0, null);
    }
    if (status / 100 == 3 || (status / 100 == 4 && status != 408 && status != 499)) {
      if (errand.mayHaveChanged()) {
        // This may be the earlier try's own work, or be over by the time that that one is served.
        throw new Unavailable(
            reason + " (an earlier try may have taken effect, or may yet, so check first)",
            true,
            null);
      }
      throw new Refused(status, body);
    }
    throw unknownOutcome(errand, reason, null);
  }

  private HttpResponse<byte[]> exchange(int index, Errand errand)
      throws Setback, InterruptedException {
    URI node = nodes.get(index);
    Request request = errand.request;
    // What must not be repeated cannot be taken elsewhere once it has been sent.
    if (!request.repeatable() && nodes.size() > 1 && health.provesStalled(index)) {
      throw new Setback(node + ": no answer in time", 0, new TimeoutException());
    }
    HttpRequest message = message(node, errand);
    var attempt =
        new Attempt(
            errand.answerTime().plus(request.held()).plus(uploadTime(message)),
            errand.file == null ? ANSWER_TIME : ANSWER_TIME.plus(request.held()),
            errand.file);
    try {
      return attempt.make(
          http,
          message,
          () -> request.repeatable() && nodes.size() > 1 && health.hasStalled(index));
    } catch (TimeoutException e) {
      throw unknownOutcome(errand, node + ": no answer in time", e);
    } catch (ExecutionException e) {
      throw switch (e.getCause()) {
        case ConnectException _, HttpConnectTimeoutException _ ->
            new Setback(node + ": cannot connect", 0, e);
        case SSLHandshakeException refusal ->
            new Setback(node + ": TLS failed: " + refusal.getMessage(), 0, e);
        case null, default -> unknownOutcome(errand, node + ": the connection broke", e);
      };
    }
  }

  /** Sockets take megabytes at once, so a client cannot see how far its body has come. */
  private static Duration uploadTime(HttpRequest message) {
    long bytes = message.bodyPublisher().orElseThrow().contentLength();
    return Duration.ofSeconds(Math.min(bytes / SLOW_BYTES_PER_SECOND, MAX_UPLOAD_SECONDS));
  }

  private HttpRequest message(URI node, Errand errand) {
    Request request = errand.request;
    JsonNode body = request.body();
    var message =
        HttpRequest.newBuilder(address(node, request.target()))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .method(
                request.method(),
                body == null ? BodyPublishers.noBody() : BodyPublishers.ofByteArray(text(body)));
    if (!request.method().equals("GET")) {
      message.header("Forkline-Request", errand.id + (errand.inDoubt ? "; again" : ""));
      if (request.held().isPositive()) {
        message.header("Prefer", "wait=" + request.held().toSeconds());
      }
    }
    return message.build();
  }

  /** Unlike a string's encoding, this keeps half a surrogate pair, as an escape. */
  private static byte[] text(JsonNode body) {
    try {
      return JSON.writeValueAsBytes(body);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("The body is not JSON: " + e.getOriginalMessage(), e);
    }
  }

  private static URI address(URI node, String target) {
    return URI.create(node.toString().replaceAll("/+$", "") + target);
  }

  private static Setback unknownOutcome(Errand errand, String reason, @Nullable Throwable cause) {
    if (!errand.request.repeatable()) {
      throw new Unavailable(
          reason + " (the request may have taken effect, so check first)", true, cause);
    }
    errand.inDoubt = true;
    return new Setback(reason, 0, cause);
  }

  static JsonNode parse(byte[] body) {
    try {
      return body.length < LargeAnswer.MIN_BYTES
          ? ExactNumbers.read(JSON, body, 0, body.length)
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
