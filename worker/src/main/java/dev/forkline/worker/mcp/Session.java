package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.util.RawValue;
import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.call.Links;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.worker.auth.Signer;
import dev.forkline.worker.http.Http;
import dev.forkline.worker.http.Order;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import io.modelcontextprotocol.client.McpClient;
import io.modelcontextprotocol.client.McpSyncClient;
import io.modelcontextprotocol.json.TypeRef;
import io.modelcontextprotocol.json.schema.JsonSchemaValidator.ValidationResponse;
import io.modelcontextprotocol.spec.McpClientTransport;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.CallToolRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import io.modelcontextprotocol.spec.ProtocolVersions;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;
import reactor.core.publisher.MonoSink;

/**
 * One MCP session over Streamable HTTP. The SDK's own transport cannot say whether a request left,
 * check a deadline before its first byte, or avoid a used connection, so ours stands in for it.
 */
final class Session implements McpClientTransport {

  private static final String SESSION_ID = "Mcp-Session-Id";
  private static final long ASIDE_MILLIS = 5_000;
  private static final int ASIDE_BYTES = 1 << 10;
  private static final long LISTEN_START_MILLIS = 250;
  private static final long MIN_RETRY_MILLIS = 50;
  private static final int MAX_FAILED_RESUMES = 3;
  private static final int MAX_REDIRECTS = 5;
  private static final int MAX_LISTED_PAGES = 100;

  /** As values, the parameters would take far more room while the call is open. */
  private record Call(String tool, Json arguments, String parameters) {}

  private final Http http;
  private final Order order;
  private final Signer signer;
  private final ParsingTurn parsing;
  private final ServerRequests ownRequests = new ServerRequests();
  private final Runnable onWriteTimedOut;
  private final Map<String, String> sessionHeaders = new ConcurrentHashMap<>();
  private volatile Function<Mono<JSONRPCMessage>, Mono<JSONRPCMessage>> client =
      Function.identity();
  private volatile ToolRequest base;
  private int redirects;
  private volatile @Nullable Call call;

  /** Set once the server has shown that it has no sessions: what its tool's call must carry. */
  private volatile @Nullable Map<String, String> statelessHeaders;

  private volatile boolean greeted;
  private volatile boolean called;
  private volatile boolean abandoned;
  private volatile @Nullable SessionRequest listening;
  private volatile @Nullable RequestEnding failure;
  private volatile RequestEnding.@Nullable Replied answeredUnder;
  private volatile @Nullable Map<?, ?> result;

  /** {@code order} gives the target, headers and times. Only {@code tools/call} is its write. */
  Session(Http http, Order order, Signer signer, Runnable onWriteTimedOut) {
    this.signer = signer;
    this.parsing = new ParsingTurn(order.room());
    this.http = http;
    this.order = order;
    this.base = order.request();
    this.onWriteTimedOut = onWriteTimedOut;
  }

  /** A client that is not initialised yet. Closing it ends the session. */
  McpSyncClient client() {
    // Each request ends by its own time-out, which leaves out the worker's waits.
    var patience = Duration.ofDays(365);
    return McpClient.sync(this)
        .clientInfo(McpSchema.Implementation.builder("forkline", "1").build())
        .requestTimeout(patience)
        .initializationTimeout(patience)
        // An applied write must not be called a failure because its result misses a schema.
        .jsonSchemaValidator((_, _) -> ValidationResponse.asValid(""))
        .build();
  }

  /** Its {@code tools/call} sends this request, which has these arguments. */
  void callWith(CallToolRequest request, Json arguments) {
    call = new Call(request.name(), arguments, new String(McpJson.encode(request), UTF_8));
  }

  /** Whether {@code tools/call} was handed to the HTTP client. */
  boolean called() {
    return called;
  }

  /** Whether the server has given the session an id, which a 404 then says that it has lost. */
  boolean hasId() {
    return sessionHeaders.containsKey(SESSION_ID);
  }

  /** Leaves the session to the server. Ending it would abort a tool that may be half done. */
  void abandon() {
    abandoned = true;
  }

  /** The result of {@code tools/call} as the server gave it, if one has come. */
  @Nullable Map<?, ?> result() {
    return result;
  }

  /** Lets go of the result, so that another large one may be read. */
  void dropResult() {
    result = null;
    parsing.close();
  }

  /** The reply that brought the answer to {@code tools/call}, if it was no 2xx. */
  RequestEnding.@Nullable Replied answeredUnder() {
    return answeredUnder;
  }

  /** How the request ended that brought no answer, if one did. */
  @Nullable RequestEnding failure() {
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
    return Mono.create(sink -> Thread.startVirtualThread(() -> deliver(message, sink)));
  }

  @Override
  public <T> T unmarshalFrom(Object data, TypeRef<T> type) {
    return McpJson.MAPPER.convertValue(data, type);
  }

  @Override
  public Mono<Void> closeGracefully() {
    SessionRequest open = listening;
    if (open != null) {
      open.close();
    }
    if (hasId() && !abandoned) {
      aside(request("DELETE", new byte[0]), () -> {});
    }
    sessionHeaders.clear();
    return Mono.empty();
  }

  private void deliver(JSONRPCMessage message, MonoSink<Void> sink) {
    try {
      if (message instanceof JSONRPCResponse) {
        // Such as to a ping. Whatever comes of it says nothing about the call.
        aside(request("POST", McpJson.encode(message)), ownRequests::answered);
      } else if (message instanceof JSONRPCRequest request) {
        JSONRPCResponse answer =
            request.method().equals(McpSchema.METHOD_INITIALIZE)
                ? greet(request)
                : ask(asSent(request));
        client
            .apply(
                Mono.just(
                    new JSONRPCResponse(
                        answer.jsonrpc(), request.id(), answer.result(), answer.error())))
            .subscribe();
      } else if (statelessHeaders == null) {
        tell(message);
      }
      sink.success();
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      sink.error(e);
    }
  }

  /**
   * Every attempt at a write has the same bytes, so that its server can replay an earlier answer.
   */
  private JSONRPCRequest asSent(JSONRPCRequest request) {
    if (!isCall(request)) {
      return statelessHeaders == null
          ? request
          : StatelessMcp.listing(
              request.id(),
              request.params() instanceof McpSchema.PaginatedRequest page ? page.cursor() : null);
    }
    String key = order.request().headers().get("Idempotency-Key");
    String parameters = requireNonNull(call).parameters();
    return new JSONRPCRequest(
        request.jsonrpc(),
        request.method(),
        key == null ? request.id() : key.replace("\"", ""),
        new RawValue(statelessHeaders == null ? parameters : StatelessMcp.withMeta(parameters)));
  }

  /**
   * A server that refuses the handshake may have none. If it does not show so, that refusal stands.
   */
  private JSONRPCResponse greet(JSONRPCRequest hello) throws IOException, InterruptedException {
    try {
      JSONRPCResponse answer = ask(hello);
      return answer.error() != null && goesWithoutSession() ? statelessGreeting(hello) : answer;
    } catch (IOException refused) {
      if (failure instanceof RequestEnding.Replied reply
          && (reply.status() == 400 || reply.status() == 404)
          && statelessHeaders == null
          && goesWithoutSession()) {
        return statelessGreeting(hello);
      }
      throw refused;
    }
  }

  /** It asks for the tools, since the call must repeat in headers what its tool's schema marks. */
  private boolean goesWithoutSession() throws IOException, InterruptedException {
    RequestEnding refusal = failure;
    failure = null;
    statelessHeaders = Map.of();
    try {
      String cursor = null;
      for (int page = 0; page < MAX_LISTED_PAGES; page++) {
        if (!(ask(StatelessMcp.listing("list-" + page, cursor)).result() instanceof Map<?, ?> listed
            && listed.containsKey("resultType"))) {
          break;
        }
        Call wanted = call;
        if (wanted == null) {
          return true;
        }
        Object schema = StatelessMcp.schemaOf(wanted.tool(), listed);
        cursor = listed.get("nextCursor") instanceof String next && !next.isEmpty() ? next : null;
        if (schema != null || cursor == null) {
          statelessHeaders =
              StatelessMcp.callHeaders(wanted.tool(), schema, wanted.arguments()::tree);
          return true;
        }
      }
    } catch (IOException e) {
      if (!(failure instanceof RequestEnding.Replied reply) || reply.isPassingTrouble()) {
        throw e; // The next attempt may learn more.
      }
    }
    failure = refusal;
    return false;
  }

  /** The SDK's client goes on only after a greeting in a revision that has one. */
  private static JSONRPCResponse statelessGreeting(JSONRPCRequest hello) {
    return greeting(hello.id(), ProtocolVersions.MCP_2025_11_25);
  }

  private void tell(JSONRPCMessage notification) throws IOException, InterruptedException {
    try (SessionRequest leg = post(notification, false, new SseReader())) {
      leg.awaitStart(order.dueAt() - http.now());
      if (!leg.isStream()) {
        awaitAnswer(leg, null);
        if (!(leg.ending() instanceof RequestEnding.Replied reply && reply.isSuccess())) {
          throw failed(leg.ending());
        }
      }
    }
  }

  private JSONRPCResponse ask(JSONRPCRequest request) throws IOException, InterruptedException {
    boolean isCall = isCall(request);
    if (isCall && called) {
      throw new IllegalStateException("a tool call is never reissued");
    }
    SessionRequest open = listening;
    if (isCall && open != null) {
      open.awaitStart(LISTEN_START_MILLIS); // A server drops what it has no stream for.
    }
    var events = new SseReader();
    try (SessionRequest leg = post(request, isCall, events)) {
      JSONRPCResponse answer = awaitAnswer(leg, request);
      RequestEnding.Replied refusal = leg.refusal();
      if (refusal != null && (answer == null || !isCall)) {
        if (request.method().equals(McpSchema.METHOD_INITIALIZE) && follows(refusal)) {
          return ask(request);
        }
        throw failed(refusal);
      }
      if (refusal != null) {
        answeredUnder = refusal;
        signer.heard(refusal);
      }
      if (answer == null
          && leg.ending() instanceof RequestEnding.Replied reply
          && reply.tooLarge()) {
        throw failed(reply);
      }
      if (answer == null && events.lastId() != null && statelessHeaders == null) {
        answer = resume(request, events, isCall && order.write());
      }
      if (answer == null) {
        // Always by how the request itself ended: a refused resume does not undo it.
        throw failed(
            leg.ending() instanceof RequestEnding.Replied
                ? new RequestEnding.Broken(
                    "the server's reply holds no answer to " + request.method())
                : leg.ending());
      }
      if (request.method().equals(McpSchema.METHOD_INITIALIZE)) {
        return begin(answer);
      }
      if (isCall && answer.result() instanceof Map<?, ?> given && McpResults.isFinal(given)) {
        result = given;
        // The SDK would copy it, and keep the copy for as long as the session's streams are open.
        return new JSONRPCResponse(
            answer.jsonrpc(), answer.id(), Map.of("content", List.of()), null);
      }
      return answer;
    }
  }

  /**
   * Moves the session to where a redirect points, as one does to mend a trailing slash. No tool has
   * been called yet, so this is safe for a write too.
   */
  private boolean follows(RequestEnding.Replied reply) {
    String location = reply.header("Location");
    if ((reply.status() != 307 && reply.status() != 308)
        || location == null
        || ++redirects > MAX_REDIRECTS) {
      return false;
    }
    try {
      base = Links.follow(base, Links.inHeader(location), order.origin().destination());
      return true;
    } catch (IllegalArgumentException elsewhere) {
      return false;
    }
  }

  /** A server may close a stream while the tool runs, and send the rest to a GET. */
  private @Nullable JSONRPCResponse resume(JSONRPCRequest request, SseReader events, boolean write)
      throws InterruptedException {
    long lateMillis = write ? WorkerState.LATE_REPLY_MILLIS : 0;
    var timeout = new CompletableFuture<Boolean>();
    if (write) {
      timeout
          .completeOnTimeout(true, order.dueAt() - http.now(), MILLISECONDS)
          .thenRun(onWriteTimedOut);
    }
    try {
      for (int failures = 0; failures < MAX_FAILED_RESUMES && events.lastId() != null; ) {
        long pause = Math.max(events.retryMillis(), MIN_RETRY_MILLIS);
        if (http.now() + pause >= order.dueAt() + lateMillis) {
          break;
        }
        Thread.sleep(pause);
        try (SessionRequest leg = get(events, order.timeoutAt() + lateMillis)) {
          JSONRPCResponse answer = awaitAnswer(leg, request);
          if (answer != null) {
            return answer;
          }
          failures = leg.isStream() ? 0 : failures + 1;
        }
      }
      return null;
    } finally {
      timeout.cancel(false);
    }
  }

  /** Passes the server's own requests to the SDK on the way. Null if the reply ends first. */
  private @Nullable JSONRPCResponse awaitAnswer(
      SessionRequest leg, @Nullable JSONRPCRequest request) throws InterruptedException {
    for (byte[] text = leg.next(); ; text = leg.next()) {
      if (leg.headers().contains(SESSION_ID) && !called) {
        sessionHeaders.putIfAbsent(SESSION_ID, leg.headers().get(SESSION_ID));
      }
      if (text == null) {
        return null;
      }
      for (JSONRPCMessage message :
          parsing.decode(text, it -> answers(it, request) && isCall(request))) {
        if (message instanceof JSONRPCRequest asked) {
          passToClient(asked);
        } else if (message instanceof JSONRPCResponse answer && answers(answer, request)) {
          return answer;
        }
      }
    }
  }

  /** Each answer takes a connection, so a flood gets none. No answer depends on parameters. */
  private void passToClient(JSONRPCRequest asked) {
    if (ownRequests.admit(asked)) {
      client
          .apply(Mono.just(new JSONRPCRequest(asked.jsonrpc(), asked.method(), asked.id(), null)))
          .subscribe();
    }
  }

  private static boolean answers(JSONRPCMessage message, @Nullable JSONRPCRequest request) {
    return message instanceof JSONRPCResponse answer
        && request != null
        && request.id().equals(answer.id());
  }

  private static boolean isCall(@Nullable JSONRPCRequest request) {
    return request != null && request.method().equals(McpSchema.METHOD_TOOLS_CALL);
  }

  /** Gives the greeting less all but its version, since the SDK would refuse any odd part. */
  private JSONRPCResponse begin(JSONRPCResponse hello) {
    if (!(hello.result() instanceof Map<?, ?> result
        && result.get("protocolVersion") instanceof String version)) {
      return hello;
    }
    sessionHeaders.put("MCP-Protocol-Version", version);
    if (hasId()) {
      // For a ping that the server ties to no request. A server without such a stream refuses it.
      SessionRequest leg = get(new SseReader(), order.timeoutAt() + WorkerState.LATE_REPLY_MILLIS);
      listening = leg;
      Thread.startVirtualThread(
          new FutureTask<@Nullable JSONRPCResponse>(() -> awaitAnswer(leg, null)));
    }
    return greeting(hello.id(), version);
  }

  private static JSONRPCResponse greeting(Object id, String version) {
    var needed =
        Map.of(
            "protocolVersion", version,
            "capabilities", Map.of("tools", Map.of()),
            "serverInfo", Map.of("name", "server", "version", "1"));
    return new JSONRPCResponse(McpSchema.JSONRPC_VERSION, id, needed, null);
  }

  private IOException failed(RequestEnding ending) {
    failure = ending;
    signer.heard(ending);
    // The SDK may log this, so it says nothing of the reply.
    return new IOException("the MCP server gave no answer");
  }

  private SessionRequest post(JSONRPCMessage message, boolean isCall, SseReader events) {
    var headers = new LinkedHashMap<String, String>();
    Map<String, String> ofCall = statelessHeaders;
    if (ofCall != null && message instanceof JSONRPCRequest asked) {
      headers.putAll(StatelessMcp.headers(asked.method()));
      headers.putAll(isCall ? ofCall : Map.of());
    }
    ToolRequest request = request("POST", McpJson.encode(message), isCall, headers);
    if (isCall) {
      called = true;
    }
    // A read has begun in time once its handshake has. A write must itself leave in time.
    boolean write = isCall && order.write();
    long sendBy = write || !greeted ? order.sendBy() : Long.MAX_VALUE;
    greeted = true;
    var post = order.then(request, write, sendBy, order.timeoutAt());
    return SessionRequest.send(http, post, events, onWriteTimedOut);
  }

  private SessionRequest get(SseReader events, long timeoutAt) {
    ToolRequest request = request("GET", new byte[0]);
    if (events.lastId() != null) {
      request.headers().put("Last-Event-ID", events.lastId());
    }
    var get = order.then(request, false, Long.MAX_VALUE, timeoutAt);
    return SessionRequest.send(http, get, events, () -> {});
  }

  /** Sends a request whose reply does not matter. */
  private void aside(ToolRequest request, Runnable ended) {
    ReplyRoom room = ReplyRoom.ofNoCall(order.room().line().namespace());
    http.send(
        new Order(order.origin(), request, http.now() + ASIDE_MILLIS, ASIDE_BYTES, room),
        _ -> {
          room.close();
          ended.run();
        });
  }

  private ToolRequest request(String method, byte[] body) {
    return request(method, body, false, Map.of());
  }

  private ToolRequest request(String method, byte[] body, boolean isCall, Map<String, String> own) {
    var headers = new LinkedHashMap<>(order.request().headers());
    headers.put("Accept", "application/json, text/event-stream");
    headers.put("Content-Type", "application/json");
    headers.putAll(sessionHeaders);
    headers.putAll(own);
    if (!isCall) {
      // A server that deduplicates would replay this request's reply in place of the call's.
      headers.remove("Idempotency-Key");
    }
    return signer.sign(new ToolRequest(method, base.target(), headers, body));
  }
}
