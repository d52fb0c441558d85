package dev.forkline.e2e.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.forkline.runbook.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** An HTTP server on loopback that remembers its calls. */
final class Stub implements AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  record Call(String method, URI target, Headers headers, String body) {
    String header(String name) {
      return requireNonNullElse(headers.getFirst(name), "");
    }

    JsonNode json() {
      return Json.parse(body).tree();
    }

    String parameter(String name) {
      return Stream.of(requireNonNullElse(target.getRawQuery(), body).split("&"))
          .filter(pair -> pair.startsWith(name + "="))
          .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), UTF_8))
          .findFirst()
          .orElse("");
    }
  }

  record Answer(int status, String body) {
    static Answer json(int status, String body) {
      return new Answer(status, Site.json(body).toString());
    }
  }

  interface Handler {
    Answer answer(Call call) throws IOException, InterruptedException;
  }

  final List<Call> calls = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  Stub(Handler handler) throws IOException {
    this(new InetSocketAddress("127.0.0.1", 0), handler);
  }

  Stub(InetSocketAddress address, Handler handler) throws IOException {
    server = HttpServer.create(address, 1000);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", exchange -> handle(exchange, handler));
    server.start();
  }

  /** Passes each call to a real server after a delay, and its reply back unchanged. */
  static Stub inFrontOf(String url, LongSupplier delayMillis) throws IOException {
    return new Stub(
        call -> {
          Thread.sleep(delayMillis.getAsLong());
          var request =
              HttpRequest.newBuilder(URI.create(url + call.target()))
                  .header("Content-Type", call.header("Content-Type"))
                  .method(call.method(), HttpRequest.BodyPublishers.ofString(call.body()));
          var reply = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
          return new Answer(reply.statusCode(), reply.body());
        });
  }

  static String get(String url, String... headers) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(url));
    if (headers.length > 0) {
      request.headers(headers);
    }
    var reply = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    if (reply.statusCode() != 200) {
      throw new IOException(url + " answered " + reply.statusCode());
    }
    return reply.body();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  List<Call> callsOf(String workflow) {
    return calls.stream()
        .filter(call -> call.header("Forkline-Workflow").equals(workflow))
        .toList();
  }

  private void handle(HttpExchange exchange, Handler handler) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      var call =
          new Call(
              exchange.getRequestMethod(),
              exchange.getRequestURI(),
              exchange.getRequestHeaders(),
              body);
      calls.add(call);
      Answer answer = handler.answer(call);
      byte[] bytes = answer.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.status(), bytes.length == 0 ? -1 : bytes.length);
      exchange.getResponseBody().write(bytes);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
