package dev.forkline.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Calls the API, and holds every answer against the OpenAPI description. */
record Client(String base, @Nullable String token) {
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Response(int status, HttpHeaders headers, byte[] bytes) {
    String text() {
      return new String(bytes, UTF_8);
    }

    JsonNode expect(int wanted) {
      assertThat(status).as(this::text).isEqualTo(wanted);
      return bytes.length == 0 ? Json.NULL.tree() : Json.parse(bytes).tree();
    }

    String detail(int wanted) {
      return expect(wanted).path("detail").asText();
    }
  }

  Client under(String path) {
    return new Client(base + path, token);
  }

  Client with(@Nullable String other) {
    return new Client(base, other);
  }

  /** Makes a token here, and returns a client that uses it. */
  Client as(String name, String role) {
    return with(
        post("/tokens", "{'name': '%s', 'role': '%s'}".formatted(name, role))
            .expect(201)
            .get("token")
            .asText());
  }

  Response get(String path, String... headers) {
    return send("GET", path, "", headers);
  }

  /** Here and in {@link #post}, single quotes stand for double ones. */
  Response put(String path, String body, String... headers) {
    return send("PUT", path, body.replace('\'', '"'), headers);
  }

  Response post(String path, String body) {
    return send("POST", path, body.replace('\'', '"'));
  }

  Response delete(String path) {
    return send("DELETE", path, "");
  }

  /** Starts a workflow, and returns its state once that is no longer "running". */
  JsonNode run(String id, String runbook) {
    put("/workflows/" + id, "{'runbook': '%s'}".formatted(runbook)).expect(201);
    return settled(id);
  }

  JsonNode settled(String id) {
    return get("/workflows/" + id + "?wait=60s").expect(200);
  }

  HttpRequest request(String method, String path, String body, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create(base + path))
            .timeout(Duration.ofMinutes(2))
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }

  Response send(String method, String path, String body, String... headers) {
    HttpResponse<byte[]> got =
        HTTP.sendAsync(
                request(method, path, body, headers), HttpResponse.BodyHandlers.ofByteArray())
            .join();
    var response = new Response(got.statusCode(), got.headers(), got.body());
    OpenApi.check(method, got.uri().getRawPath(), body, response);
    return response;
  }
}
