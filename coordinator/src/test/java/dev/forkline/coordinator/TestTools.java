package dev.forkline.coordinator;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** A read that echoes its arguments, and a write that counts its calls for each workflow. */
final class TestTools implements AutoCloseable {
  private final HttpServer server;
  private final Map<String, Integer> pages = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Integer> pageStatus = CompletableFuture.completedFuture(200);

  TestTools() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/echo", call -> answer(call, 200));
    server.createContext(
        "/page",
        call -> {
          pages.merge(call.getRequestHeaders().getFirst("Forkline-Workflow"), 1, Integer::sum);
          answer(call, pageStatus.join());
        });
    server.start();
  }

  String url(String tool) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + tool;
  }

  /** Pages get no answer until the future has a status for them. */
  CompletableFuture<Integer> stallPages() {
    pageStatus = new CompletableFuture<>();
    return pageStatus;
  }

  int pages(String workflow) {
    return pages.getOrDefault(workflow, 0);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void answer(HttpExchange call, int status) throws IOException {
    try (call) {
      byte[] body = call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, body.length);
      call.getResponseBody().write(body);
    }
  }
}
