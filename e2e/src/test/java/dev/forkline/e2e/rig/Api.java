package dev.forkline.e2e.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plain HTTP to some coordinators, each request to the next. It follows no redirect. */
public final class Api {
  public static final String DEFAULT = "/v1/namespaces/default";
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final List<String> addresses;
  private final @Nullable String token;
  private final AtomicInteger turn = new AtomicInteger();

  public Api(List<String> addresses, @Nullable String token) {
    this.addresses = addresses;
    this.token = token;
  }

  public Api withToken(@Nullable String other) {
    return new Api(addresses, other);
  }

  /** These three take a path within the default namespace. */
  public Answer get(String path) {
    return ask("GET", DEFAULT + path, "");
  }

  public Answer put(String path, Object body) {
    return ask("PUT", DEFAULT + path, body);
  }

  public Answer post(String path, Object body) {
    return ask("POST", DEFAULT + path, body);
  }

  public Answer ask(String method, String path, Object body) {
    return ask(
        path,
        request ->
            request
                .header("Content-Type", "application/json")
                .method(method, BodyPublishers.ofString(body.toString())));
  }

  /** Asks again for as long as no node answers, or one says to. */
  public Answer ask(String path, Consumer<HttpRequest.Builder> shape) {
    var tries = new AtomicInteger();
    return Patience.await("an answer for " + path)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> send(request(path, shape), tries.getAndIncrement() > 0),
            answer -> !meansAskAgain(path, answer));
  }

  /** Asks just once. */
  public Answer once(String path, Consumer<HttpRequest.Builder> shape) {
    try {
      return send(request(path, shape), false);
    } catch (IOException | InterruptedException e) {
      throw new AssertionError("No answer for " + path, e);
    }
  }

  /** The lines of an answer, as they come. */
  public Stream<String> lines(String path) {
    return Patience.await("a stream at " + path)
        .until(
            () ->
                HTTP.send(request(DEFAULT + path, Objects::requireNonNull), BodyHandlers.ofLines()),
            response -> response.statusCode() == 200)
        .body();
  }

  private static boolean meansAskAgain(String path, Answer answer) {
    boolean again = answer.status() == 503 || answer.status() == 429;
    if (again) {
      assertThat(answer.header("Retry-After")).as("Retry-After at %s", path).matches("\\d+");
    }
    return again;
  }

  private HttpRequest request(String path, Consumer<HttpRequest.Builder> shape) {
    String address = addresses.get(Math.floorMod(turn.getAndIncrement(), addresses.size()));
    var request = HttpRequest.newBuilder(URI.create(address + path)).timeout(Patience.LIMIT);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    shape.accept(request);
    return request.build();
  }

  private static Answer send(HttpRequest request, boolean repeated)
      throws IOException, InterruptedException {
    HttpResponse<String> response = HTTP.send(request, BodyHandlers.ofString());
    return new Answer(response.statusCode(), response.headers(), response.body(), repeated);
  }
}
