package dev.forkline.api;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Replies with what it was sent: with 500 at /flaky, with 422 at /refuses, and late at /slow. */
final class FakeTools implements AutoCloseable {
  record Call(String path, @Nullable String workflow, @Nullable String traceParent, byte[] body) {}

  final List<Call> calls = new CopyOnWriteArrayList<>();
  private final HttpServer server;

  FakeTools() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::reply);
    server.start();
  }

  String url(String path) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + path;
  }

  List<Call> callsOf(String workflow) {
    return calls.stream().filter(call -> workflow.equals(call.workflow())).toList();
  }

  private void reply(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String path = exchange.getRequestURI().getPath();
      var headers = exchange.getRequestHeaders();
      calls.add(
          new Call(
              path, headers.getFirst("Forkline-Workflow"), headers.getFirst("traceparent"), body));
      if (path.equals("/slow")) {
        LockSupport.parkNanos(200_000_000);
      }
      exchange.sendResponseHeaders(
          Map.of("/flaky", 500, "/refuses", 422).getOrDefault(path, 200), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
