package dev.forkline.worker.command;

import static io.modelcontextprotocol.modern.McpSchema.METHOD_SERVER_DISCOVER;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.call.Verdicts;
import dev.forkline.worker.command.StdioWire.Ending;
import dev.forkline.worker.mcp.ParsingTurn;
import dev.forkline.worker.mcp.StatelessMcp;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An MCP server on standard input and output. One call at a time uses it. What its writes have
 * started is their effect, so that outlives it.
 */
final class StdioServer {
  /** Whichever revision with a handshake a server answers with, a call of a tool is the same. */
  private static final String REVISION = "2025-06-18";

  final ProcessSession session;
  private final StdioWire wire;
  private ProcessTree whole;

  private ProcessTree.NextCall ofLastRequest;

  private boolean hasWritten;
  private boolean isStateless;
  private int requests;
  private long startDueAt;

  /** The answer to a handshake that has outlasted its call. */
  private @Nullable Future<Ending> greeting;

  private Set<Integer> olderSessions = Set.of();

  /** {@code whenOver} hears that its output has ended. */
  StdioServer(ProcessSession session, Consumer<StdioServer> whenOver) {
    this.session = session;
    whole = session.tree;
    ofLastRequest = new ProcessTree.NextCall(whole, whole);
    wire = new StdioWire(session.pipes.output, session.pipes.input);
    wire.listen(() -> whenOver.accept(this));
  }

  boolean isUsable() {
    return !wire.isOver() && session.isAlive();
  }

  boolean needsHandshake() {
    return requests == 0 || greeting != null;
  }

  boolean hasMissedItsStart(long now) {
    return greeting != null && !greeting.isDone() && now >= startDueAt;
  }

  /** Null if the call can wait no longer, though the start may go on. */
  @Nullable Ending initialize(CommandOrder order, CommandTime time) throws InterruptedException {
    boolean first = requests == 0;
    if (first) {
      requests++;
      startDueAt = time.now() + order.verdicts().tool().timeoutMillis();
    }
    time.serverStarts();
    var client = Map.of("name", "forkline", "version", "1");
    var hello = Map.of("protocolVersion", REVISION, "capabilities", Map.of(), "clientInfo", client);
    var answer = expect(order, text -> new ParsingTurn(order.room()).decode(text, _ -> false));
    if (first) {
      ask(McpSchema.METHOD_INITIALIZE, hello);
    }
    Ending ending = await(answer, time, () -> {});
    if (ending instanceof Ending.TimedOut && time.now() < startDueAt) {
      greeting = wire.leaveOpen();
      return null;
    }
    greeting = null;
    wire.expectNothing();
    whole = whole.started();
    if (ending instanceof Ending.Answered(var refusal) && refusal.error() != null) {
      return discover(order, time, ending);
    }
    wire.send(Map.of("jsonrpc", "2.0", "method", McpSchema.METHOD_NOTIFICATION_INITIALIZED));
    return ending;
  }

  /**
   * A server that refuses the handshake may have none. If it does not show so, that refusal stands.
   */
  private Ending discover(CommandOrder order, CommandTime time, Ending refusal)
      throws InterruptedException {
    requests++;
    var answer = expect(order, text -> new ParsingTurn(order.room()).decode(text, _ -> false));
    ask(METHOD_SERVER_DISCOVER, Map.of("_meta", StatelessMcp.META));
    Ending ending = await(answer, time, () -> {});
    wire.expectNothing();
    isStateless = ending instanceof Ending.Answered(var offer) && StatelessMcp.isOfferedBy(offer);
    return isStateless ? ending : refusal;
  }

  /** Null if it has become too late to send it. */
  @Nullable Ending call(CommandOrder order, CommandTime time, ParsingTurn parsing)
      throws InterruptedException {
    ofLastRequest = hasWritten ? whole.beforeCall() : new ProcessTree.NextCall(whole, whole);
    if (hasWritten && order.verdicts().write()) {
      olderSessions = whole.sessions(session.beganAt);
    }
    hasWritten |= order.verdicts().write();
    int id = ++requests;
    Runnable tellKeeper =
        () ->
            session.pipes.bequeath(
                ofLastRequest.alone(),
                new CleanupPlan.AwaitAnswer(Integer.toString(id), time.dueAtNanos(), atRest()));
    tellKeeper.run();
    if (!time.mayBegin()) {
      return null;
    }
    order.sending().leftForProgram();
    String tool = requireNonNull(order.verdicts().tool().mcpTool());
    var params = new LinkedHashMap<String, Object>();
    params.put("name", tool);
    params.put("arguments", order.call().args());
    var meta = new LinkedHashMap<String, Object>(isStateless ? StatelessMcp.META : Map.of());
    if (order.call().idempotencyKey() != null) {
      meta.put("forkline/idempotency-key", order.call().idempotencyKey());
    }
    if (!meta.isEmpty()) {
      params.put("_meta", meta);
    }
    var answer =
        expect(
            order, text -> parsing.decode(text, it -> StdioWire.answers(it, Integer.toString(id))));
    ask(McpSchema.METHOD_TOOLS_CALL, params);
    Ending ending = await(answer, time, tellKeeper);
    wire.expectNothing();
    return ending;
  }

  /** Its call is over, and it waits for another. */
  void rest() {
    session.pipes.bequeath(atRest(), new CleanupPlan.Close());
  }

  /** Returns once it has gone, with all that its last request is known to have started. */
  void killAfter(Verdicts call) throws InterruptedException {
    // A helper may exit with it, and nothing would then lead to its children.
    ofLastRequest =
        new ProcessTree.NextCall(
            ofLastRequest.alone(), ofLastRequest.withHelpers().withAllThatRuns());
    session.killAfter(call, ofLastRequest.alone());
  }

  /** Completes once nothing runs that could act on its last request. */
  CompletableFuture<Boolean> whenStopped() {
    return ofLastRequest
        .withHelpers()
        .whenGone()
        .thenCompose(_ -> session.tree.whenDaemonsAreGone(session.beganAt, olderSessions));
  }

  /** Ends its input, and kills it later if that is not enough. */
  void close() {
    rest();
    ProcessTree doomed = atRest();
    ProcessSession.PIPES.execute(
        () -> {
          try {
            session.pipes.endInput();
            doomed.killOnceClosed();
            session.pipes.letGo();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private ProcessTree atRest() {
    return hasWritten ? whole.onlyOwn() : whole;
  }

  private CompletableFuture<Ending> expect(
      CommandOrder order, Function<byte[], List<JSONRPCMessage>> decoder) {
    var taken = new AtomicInteger();
    IntConsumer takeRoom =
        bytes -> {
          if (bytes > taken.get()) {
            Commands.takeRoom(order, bytes - taken.getAndSet(bytes));
          }
        };
    return wire.expect(Integer.toString(requests), takeRoom, decoder);
  }

  private void ask(String method, Object params) {
    if (!wire.isOver()) {
      wire.send(Map.of("jsonrpc", "2.0", "id", requests, "method", method, "params", params));
    }
  }

  private static Ending await(CompletableFuture<Ending> ending, CommandTime time, Runnable onMoved)
      throws InterruptedException {
    while (!ending.isDone() && time.leftMillis() > 0) {
      try {
        ending.get(time.lookMillis(), MILLISECONDS);
      } catch (ExecutionException | TimeoutException notYet) {
        if (time.hasMoved()) {
          onMoved.run();
        }
      }
    }
    return ending.getNow(new Ending.TimedOut());
  }
}
