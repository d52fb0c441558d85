package dev.forkline.faults.clients;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Plain HTTP to a cluster's coordinators. */
public final class Api implements AutoCloseable {
  /** The status is 0 if no answer came. */
  public record Answer(int status, boolean retryAfter, String text) {
    public JsonNode json() {
      return Json.parse(text);
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private final HttpClient http;
  private final Supplier<List<String>> nodes;
  private final String token;

  public Api(Supplier<List<String>> nodes, String token, @Nullable Path ca) throws IOException {
    var builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(2))
            .executor(Executors.newVirtualThreadPerTaskExecutor());
    this.http = (ca == null ? builder : builder.sslContext(trusting(ca))).build();
    this.nodes = nodes;
    this.token = token;
  }

  public List<String> nodes() {
    return nodes.get();
  }

  public String anyNode() {
    var all = nodes();
    return all.get(ThreadLocalRandom.current().nextInt(all.size()));
  }

  public Answer get(String node, String path) {
    return send(node, "GET", path, NullNode.instance);
  }

  public Answer send(String node, String method, String path, JsonNode body) {
    var content =
        body.isNull()
            ? HttpRequest.BodyPublishers.noBody()
            : HttpRequest.BodyPublishers.ofString(body.toString());
    return exchange(
            request(node, path).method(method, content).build(),
            HttpResponse.BodyHandlers.ofString())
        .map(
            response ->
                new Answer(
                    response.statusCode(),
                    response.headers().firstValue("Retry-After").isPresent(),
                    response.body()))
        .orElse(new Answer(0, false, ""));
  }

  /** Asks one node after another until the request succeeds, which it must. */
  public JsonNode insist(String method, String path, JsonNode body) {
    Answer answer = settle(method, path, body);
    if (answer.status() / 100 != 2) {
      throw new IllegalStateException(
          "%s %s got %d %s".formatted(method, path, answer.status(), answer.text()));
    }
    return answer.json();
  }

  /** Asks one node after another until one accepts or refuses, or for a few minutes. */
  Answer settle(String method, String path, JsonNode body) {
    long deadline = Clock.now() + Clock.micros(Duration.ofMinutes(3));
    while (true) {
      Answer answer = send(anyNode(), method, path, body);
      int kind = answer.status() / 100;
      if (kind == 2 || (kind == 4 && answer.status() != 429) || Clock.now() > deadline) {
        return answer;
      }
      Clock.sleep(200);
    }
  }

  /** Submits a workflow that needs nobody's help. Returns its state once it ends, or in 5 min. */
  JsonNode runToEnd(String path, JsonNode submission) {
    JsonNode state = insist("PUT", path, submission);
    long deadline = Clock.now() + Clock.micros(Duration.ofMinutes(5));
    while (!state.has("ended_at") && Clock.now() < deadline) {
      Clock.sleep(state.path("status").asText().equals("running") ? 0 : 100);
      state = insist("GET", path + "?wait=3s", NullNode.instance);
    }
    return state;
  }

  /** Hands over a stream's lines until it closes, breaks or has lasted a few seconds. */
  void stream(String node, String path, int lastEventId, Flow.Subscriber<String> lines) {
    var request = request(node, path);
    if (lastEventId > 0) {
      request.header("Last-Event-ID", Integer.toString(lastEventId));
    }
    exchange(request.build(), HttpResponse.BodyHandlers.fromLineSubscriber(lines));
  }

  private HttpRequest.Builder request(String node, String path) {
    return HttpRequest.newBuilder(URI.create(node + path))
        .header("Authorization", "Bearer " + token);
  }

  // A request's own time-out ends with the headers, and a paused node can stop in the body.
  private <T> Optional<HttpResponse<T>> exchange(
      HttpRequest request, HttpResponse.BodyHandler<T> handler) {
    var pending = http.sendAsync(request, handler);
    try {
      return Optional.of(pending.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
    } catch (ExecutionException | TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } finally {
      pending.cancel(true);
    }
  }

  private static SSLContext trusting(Path ca) throws IOException {
    try (var pem = Files.newInputStream(ca)) {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(ca + " is not a certificate.", e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
