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

/** A read and a write that echo their arguments, and count their calls for each workflow. */
final class TestTools implements AutoCloseable {
  private final HttpServer server = listening();

  /** Of its own, or a page would wait for the guesses at the read, and then for stalled pages. */
  private final HttpServer pager = listening();

  private final Map<String, Integer> pages = new ConcurrentHashMap<>();
  private final Map<String, Integer> echoes = new ConcurrentHashMap<>();
  private volatile CompletableFuture<Void> echoDue = CompletableFuture.completedFuture(null);
  private volatile CompletableFuture<Integer> pageStatus = CompletableFuture.completedFuture(200);

  TestTools() throws IOException {
    server.createContext(
        "/echo",
        call -> {
          echoes.merge(call.getRequestHeaders().getFirst("Forkline-Workflow"), 1, Integer::sum);
          echoDue.join();
          answer(call, 200);
        });
    pager.createContext(
        "/page",
        call -> {
          pages.merge(call.getRequestHeaders().getFirst("Forkline-Workflow"), 1, Integer::sum);
          answer(call, pageStatus.join());
        });
    server.start();
    pager.start();
  }

  private static HttpServer listening() throws IOException {
    var made = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    made.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    return made;
  }

  String url(String tool) {
    return "http://127.0.0.1:"
        + (tool.equals("page") ? pager : server).getAddress().getPort()
        + "/"
        + tool;
  }

  /** Pages get no answer until the future has a status for them. */
  CompletableFuture<Integer> stallPages() {
    pageStatus = new CompletableFuture<>();
    return pageStatus;
  }

  CompletableFuture<Void> stallEchoes() {
    echoDue = new CompletableFuture<>();
    return echoDue;
  }

  int echoes(String workflow) {
    return echoes.getOrDefault(workflow, 0);
  }

  int pages(String workflow) {
    return pages.getOrDefault(workflow, 0);
  }

  @Override
  public void close() {
    server.stop(0);
    pager.stop(0);
  }

  private static void answer(HttpExchange call, int status) throws IOException {
    try (call) {
      byte[] body = call.getRequestBody().readAllBytes();
      call.sendResponseHeaders(status, body.length);
      call.getResponseBody().write(body);
    }
  }
}
