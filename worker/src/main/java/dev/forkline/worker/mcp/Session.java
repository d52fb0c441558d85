package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.core.worker.Desk;
import dev.forkline.runbook.tool.Request;
import dev.forkline.worker.http.Ending;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import io.modelcontextprotocol.client.McpClient;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import io.modelcontextprotocol.json.schema.JsonSchemaValidator.ValidationResponse;
import io.modelcontextprotocol.spec.McpClientTransport;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import io.modelcontextprotocol.spec.ProtocolVersions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;
import reactor.core.publisher.MonoSink;

/**
 * One MCP session over Streamable HTTP. The SDK's own transport cannot say whether a request left,
 * check a deadline before its first byte, or avoid a used connection, so ours stands in for it.
 */
final class Session implements McpClientTransport {
  static final McpJsonMapper JSON =
      new JacksonMcpJsonMapper(
          new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS));

  private static final String SESSION_ID = "Mcp-Session-Id";
  private static final long GOODBYE_MILLIS = 5_000;

  private final Http http;
  private final Order order;
  private final Runnable onWriteTimedOut;
  private final Map<String, String> sessionHeaders = new ConcurrentHashMap<>();
  private volatile Function<Mono<JSONRPCMessage>, Mono<JSONRPCMessage>> client =
      Function.identity();
  private volatile boolean called;
  private volatile @Nullable Ending failure;

  /** {@code order} gives the target, headers and times. Only {@code tools/call} is its write. */
  Session(Http http, Order order, Runnable onWriteTimedOut) {
    this.http = http;
    this.order = order;
    this.onWriteTimedOut = onWriteTimedOut;
  }

  /** A client that is not initialised yet. Closing it ends the session. */
  McpSyncClient client() {
    // The HTTP client keeps the real time-outs.
    var patience = Duration.ofMillis(order.timeoutAt() - http.now() + Desk.LATE_REPLY_MILLIS);
    return McpClient.sync(this)
        .clientInfo(McpSchema.Implementation.builder("forkline", "1").build())
        .requestTimeout(patience)
        .initializationTimeout(patience)
        // An applied write must not be called a failure because its result misses a schema.
        .jsonSchemaValidator((_, _) -> ValidationResponse.asValid(""))
        .build();
  }

  /** Whether {@code tools/call} was handed to the HTTP client. */
  boolean called() {
    return called;
  }

  /** How the request ended that brought no answer, if one did. */
  @Nullable Ending failure() {
    return failure;
  }

  @Override
  public List<String> protocolVersions() {
    return List.of(
        ProtocolVersions.MCP_2025_03_26,
        ProtocolVersions.MCP_2025_06_18,
        ProtocolVersions.MCP_2025_11_25);
  }

  @Override
  public Mono<Void> connect(Function<Mono<JSONRPCMessage>, Mono<JSONRPCMessage>> handler) {
    client = handler;
    return Mono.empty();
  }

  @Override
  public Mono<Void> sendMessage(JSONRPCMessage message) {
    return Mono.create(sink -> post(message, sink));
  }

  @Override
  public <T> T unmarshalFrom(Object data, TypeRef<T> type) {
    return JSON.convertValue(data, type);
  }

  @Override
  public Mono<Void> closeGracefully() {
    if (sessionHeaders.containsKey(SESSION_ID)) {
      var goodbye = request("DELETE", new byte[0], false);
      long timeoutAt = http.now() + GOODBYE_MILLIS;
      http.send(new Order(order.origin(), goodbye, false, Long.MAX_VALUE, timeoutAt), _ -> {});
      sessionHeaders.clear();
    }
    return Mono.empty();
  }

  private void post(JSONRPCMessage message, MonoSink<Void> sink) {
    boolean isCall =
        message instanceof JSONRPCRequest asked
            && asked.method().equals(McpSchema.METHOD_TOOLS_CALL);
    if (isCall && called) {
      throw new IllegalStateException("a tool call is never reissued");
    }
    Request request = request("POST", encode(message), isCall);
    boolean write = isCall && order.write();
    if (isCall) {
      called = true;
    }
    http.send(
        new Order(order.origin(), request, write, order.sendBy(), order.timeoutAt()),
        ending -> {
          if (write && ending instanceof Ending.TimedOut) {
            onWriteTimedOut.run();
          } else {
            Thread.startVirtualThread(() -> deliver(message, ending, sink));
          }
        });
  }

  private void deliver(JSONRPCMessage sent, Ending ending, MonoSink<Void> sink) {
    if (!(ending instanceof Ending.Replied reply) || !reply.isSuccess() || reply.tooLarge()) {
      fail(ending, sink);
    } else if (sent instanceof JSONRPCRequest request) {
      JSONRPCResponse answer = answer(request, reply);
      if (answer == null) {
        fail(new Ending.Broken("the server's reply holds no answer to " + request.method()), sink);
        return;
      }
      if (request.method().equals(McpSchema.METHOD_INITIALIZE)) {
        noteSession(reply, answer);
      }
      client.apply(Mono.just(answer)).subscribe();
      sink.success();
    } else {
      sink.success();
    }
  }

  private void fail(Ending ending, MonoSink<Void> sink) {
    failure = ending;
    // The SDK may log this, so it says nothing of the reply.
    sink.error(new IOException("the MCP server gave no answer"));
  }

  private void noteSession(Ending.Replied reply, JSONRPCResponse answer) {
    if (reply.headers().contains(SESSION_ID)) {
      sessionHeaders.put(SESSION_ID, reply.headers().get(SESSION_ID));
    }
    if (answer.result() instanceof Map<?, ?> result
        && result.get("protocolVersion") instanceof String version) {
      sessionHeaders.put("MCP-Protocol-Version", version);
    }
  }

  private static @Nullable JSONRPCResponse answer(JSONRPCRequest request, Ending.Replied reply) {
    String body = new String(reply.body(), UTF_8);
    boolean stream = reply.headers().get("Content-Type", "").startsWith("text/event-stream");
    for (String text : stream ? EventStream.data(body) : List.of(body)) {
      try {
        if (McpSchema.deserializeJsonRpcMessage(JSON, text) instanceof JSONRPCResponse response
            && request.id().equals(response.id())) {
          return response;
        }
      } catch (IOException | RuntimeException notAMessage) {
        // Such as the empty event that opens a stream. The answer may come after it.
      }
    }
    return null;
  }

  private Request request(String method, byte[] body, boolean isCall) {
    var headers = new LinkedHashMap<>(order.request().headers());
    headers.put("Accept", "application/json, text/event-stream");
    headers.put("Content-Type", "application/json");
    headers.putAll(sessionHeaders);
    if (!isCall) {
      // A server that deduplicates would replay this request's reply in place of the call's.
      headers.remove("Idempotency-Key");
    }
    return new Request(method, order.request().target(), headers, body);
  }

  private static byte[] encode(JSONRPCMessage message) {
    try {
      return JSON.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
