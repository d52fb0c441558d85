package dev.forkline.e2e.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A scripted tool that records its calls. Until told otherwise, it replies with its arguments. */
public final class Tool {
  private final String name;
  private final String url;
  private final List<Call> calls = new ArrayList<>();
  private volatile Function<Call, Reply> script = call -> Reply.text(call.body());
  private volatile CompletableFuture<Boolean> gate = CompletableFuture.completedFuture(true);
  private int open;
  private int mostOpen;

  Tool(String name, String url) {
    this.name = name;
    this.url = url;
  }

  public String url() {
    return url;
  }

  public Tool answers(Function<Call, Reply> newScript) {
    script = newScript;
    return this;
  }

  /** One reply to each call, and the last to all that follow. */
  public Tool answers(Reply... replies) {
    return answers(call -> replies[Math.min(call.number(), replies.length - 1)]);
  }

  /** Keeps every call open until {@link #release}. */
  public Tool hold() {
    gate = new CompletableFuture<>();
    return this;
  }

  public void release() {
    gate.complete(true);
  }

  public synchronized List<Call> calls() {
    return List.copyOf(calls);
  }

  public List<Call> callsOf(Workflow workflow) {
    return calls().stream().filter(call -> call.workflow().equals(workflow.id())).toList();
  }

  public List<Call> awaitCalls(int count) {
    return Patience.await(count + " calls of " + name)
        .until(this::calls, all -> all.size() >= count);
  }

  public synchronized int mostOpen() {
    return mostOpen;
  }

  void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      Call call = enter(exchange, new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      gate.join();
      Reply reply = script.apply(call);
      if (reply.equals(Reply.SILENCE)) {
        Patience.pause(Long.MAX_VALUE);
      }
      leave();
      if (!reply.equals(Reply.HANG_UP)) {
        byte[] body = reply.body().getBytes(UTF_8);
        reply.headers().forEach(exchange.getResponseHeaders()::set);
        exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
      }
    }
  }

  private synchronized Call enter(HttpExchange exchange, String body) {
    mostOpen = Math.max(mostOpen, ++open);
    calls.add(
        new Call(
            calls.size(),
            System.nanoTime(),
            exchange.getRequestMethod(),
            exchange.getRequestURI().getPath(),
            exchange.getRequestHeaders(),
            body));
    return calls.getLast();
  }

  private synchronized void leave() {
    open--;
  }

  /** The name, so that a tool can be put into a runbook's text. */
  @Override
  public String toString() {
    return name;
  }
}
