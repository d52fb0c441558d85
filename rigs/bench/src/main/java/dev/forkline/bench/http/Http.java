package dev.forkline.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.forkline.bench.workload.Documents;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientBuilder;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An HTTP/2 client, so that tens of thousands of long polls need only a few sockets. */
public final class Http implements AutoCloseable {
  /** A loop carries about 10,000 requests a second. More of them only wake each other. */
  private static final int EVENT_LOOPS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  private static final int MAX_CONNECTIONS = 128;
  private static final int CONNECT_MILLIS = 10_000;
  private static final int ANSWER_MILLIS = 90_000;

  /** With much less patience, every slow moment makes all waiting clients reconnect and resend. */
  private static final int PING_MILLIS = 1_000;

  private static final int MAX_UNANSWERED_PINGS = 4;

  private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(EVENT_LOOPS));
  private final Vertx aside = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
  private final HttpClient probing;
  private final HttpClient watching;
  private final HttpClient patient;

  /** {@code sick} says that the coordinator would have its clients ask others. */
  public record Answer(int status, @Nullable String retryAfter, boolean sick, byte[] body) {
    public boolean ok() {
      return status / 100 == 2;
    }

    public String describe() {
      return status + " " + new String(body, 0, Math.min(body.length, 500), UTF_8);
    }
  }

  /** {@code authority} is a PEM file to trust for https addresses. */
  public Http(@Nullable Path authority) {
    var options =
        new HttpClientOptions()
            .setProtocolVersion(HttpVersion.HTTP_2)
            .setHttp2ClearTextUpgrade(false)
            .setUseAlpn(true)
            .setHttp2MultiplexingLimit(1_000)
            .setHttp2ConnectionWindowSize(16 << 20);
    if (authority != null) {
      options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }
    watching = builder(vertx, options, MAX_CONNECTIONS, it -> closeWhenSilent(vertx, it)).build();
    probing = builder(aside, options, 1, it -> closeWhenSilent(aside, it)).build();
    // One connection, kept however long it is idle. A server out of files would accept no other.
    var lasting = new HttpClientOptions(options).setHttp2KeepAliveTimeout(0);
    patient = builder(vertx, lasting, 1, _ -> {}).build();
  }

  private static HttpClientBuilder builder(
      Vertx vertx, HttpClientOptions options, int maxConnections, Handler<HttpConnection> setUp) {
    return vertx
        .httpClientBuilder()
        .with(options)
        // Each request hears of a failure by itself, so the connection need not log it.
        .withConnectHandler(connection -> setUp.handle(connection.exceptionHandler(_ -> {})))
        .with(new PoolOptions().setHttp2MaxSize(maxConnections).setEventLoopSize(EVENT_LOOPS));
  }

  /** Gives up on a server that stalls for a few seconds, so that the caller can try another. */
  public Answer send(
      HttpMethod method, String url, Map<String, String> headers, @Nullable Object body)
      throws IOException {
    return await(start(method, url, headers, body));
  }

  /** Like {@link #send}, without blocking. Failing the future gives the request up. */
  public CompletableFuture<Answer> start(
      HttpMethod method, String url, Map<String, String> headers, @Nullable Object body) {
    return start(watching, method, url, headers, body);
  }

  /** A GET with a thread and a connection apart, so that our own backlog cannot make it late. */
  public CompletableFuture<Answer> probe(String url) {
    return start(probing, HttpMethod.GET, url, Map.of(), null);
  }

  public static Answer await(CompletableFuture<Answer> answer) throws IOException {
    try {
      return answer.join();
    } catch (CompletionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Waits out a stall. For a request that only one server can take. */
  public Answer sendPatiently(HttpMethod method, String url, @Nullable Object body)
      throws IOException {
    return await(start(patient, method, url, Map.of(), body));
  }

  private static CompletableFuture<Answer> start(
      HttpClient client,
      HttpMethod method,
      String url,
      Map<String, String> headers,
      @Nullable Object body) {
    var options =
        new RequestOptions()
            .setMethod(method)
            .setAbsoluteURI(url)
            .setConnectTimeout(CONNECT_MILLIS);
    headers.forEach(options::putHeader);
    var bytes = body == null ? null : Buffer.buffer(Documents.write(body));
    var answer = new CompletableFuture<Answer>();
    client
        .request(options)
        .compose(
            request -> {
              answer.whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      request.exceptionHandler(_ -> {}).reset();
                    }
                  });
              return exchange(request, bytes);
            })
        // The request's own time-out would end with the answer's head, and a body can stall.
        .timeout(ANSWER_MILLIS, TimeUnit.MILLISECONDS)
        .onSuccess(answer::complete)
        .onFailure(
            failure ->
                answer.completeExceptionally(
                    new IOException(method + " " + url + ": " + failure, failure)));
    return answer;
  }

  private static Future<Answer> exchange(HttpClientRequest request, @Nullable Buffer body) {
    // The body's reader is attached before anything is sent. This thread may not be the
    // connection's, and a reader attached later could miss a quick answer.
    var answer =
        request
            .response()
            .compose(
                head ->
                    head.body()
                        .map(
                            bytes ->
                                new Answer(
                                    head.statusCode(),
                                    head.getHeader("Retry-After"),
                                    head.getHeader("Forkline-Sick") != null,
                                    bytes.getBytes())));
    var sent =
        body == null
            ? request.end()
            : request.putHeader("Content-Type", "application/json").end(body);
    return sent.compose(_ -> answer);
  }

  // To a long poll, a paused node looks just like a slow workflow. Pings tell them apart.
  private static void closeWhenSilent(Vertx vertx, HttpConnection connection) {
    var unanswered = new AtomicInteger();
    long timer =
        vertx.setPeriodic(
            PING_MILLIS,
            _ -> {
              if (unanswered.incrementAndGet() > MAX_UNANSWERED_PINGS) {
                connection.close();
              } else {
                connection.ping(Buffer.buffer(new byte[8])).onSuccess(_ -> unanswered.set(0));
              }
            });
    connection.closeHandler(_ -> vertx.cancelTimer(timer));
  }

  @Override
  public void close() {
    aside.close().await();
    vertx.close().await();
  }
}
