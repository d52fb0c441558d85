package dev.forkline.worker.command;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.MoreExecutors;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.mcp.McpJson;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** An MCP server on standard input and output. One call at a time uses it. */
final class StdioServer {
  /** Whichever revision a server answers with, a call of a tool is the same. */
  private static final String REVISION = "2025-06-18";

  /** A text is escaped in its line, and often repeated as structured content. */
  private static final int MAX_LINE_BYTES = 2 * Limits.MAX_OUTPUT_BYTES;

  /** How a request ended. */
  sealed interface Ending {
    record Answered(JSONRPCResponse response) implements Ending {}

    record TooLarge() implements Ending {}

    record Exited() implements Ending {}

    record TimedOut() implements Ending {}
  }

  private record Asked(String id, CommandOrder order, CompletableFuture<Ending> ending) {}

  final ProcessSession session;
  private final Executor writer = MoreExecutors.newSequentialExecutor(ProcessSession.PIPES);
  private volatile @Nullable Asked asked;
  private volatile boolean over;
  private int requests;

  StdioServer(ProcessSession session) {
    this.session = session;
    ProcessSession.PIPES.execute(this::readLines);
  }

  boolean isUsable() {
    return !over && session.isAlive();
  }

  Ending initialize(CommandOrder order, CommandTime time) throws InterruptedException {
    var client = Map.of("name", "forkline", "version", "1");
    var hello = Map.of("protocolVersion", REVISION, "capabilities", Map.of(), "clientInfo", client);
    Ending ending = ask(McpSchema.METHOD_INITIALIZE, hello, order, time);
    send(Map.of("jsonrpc", "2.0", "method", McpSchema.METHOD_NOTIFICATION_INITIALIZED));
    return ending;
  }

  Ending call(CommandOrder order, CommandTime time) throws InterruptedException {
    String tool = requireNonNull(order.verdicts().tool().mcpTool());
    return ask(
        McpSchema.METHOD_TOOLS_CALL,
        Map.of("name", tool, "arguments", order.call().args()),
        order,
        time);
  }

  private Ending ask(String method, Object params, CommandOrder order, CommandTime time)
      throws InterruptedException {
    var open = new Asked(Integer.toString(++requests), order, new CompletableFuture<>());
    asked = open;
    if (over) {
      return new Ending.Exited();
    }
    send(Map.of("jsonrpc", "2.0", "id", requests, "method", method, "params", params));
    while (!open.ending.isDone() && time.leftMillis() > 0) {
      try {
        open.ending.get(time.leftMillis(), MILLISECONDS);
      } catch (ExecutionException | TimeoutException notYet) {
        // A wait for room may have moved the time-out.
      }
    }
    asked = null;
    return open.ending.getNow(new Ending.TimedOut());
  }

  /** A server that reads nothing must not keep its caller past the time-out. */
  private void send(Map<String, ?> message) {
    writer.execute(
        () -> {
          try {
            session.input().write(McpJson.encode(message));
            session.input().write('\n');
            session.input().flush();
          } catch (IOException exited) {
            // Its output ends too.
          }
        });
  }

  private void readLines() {
    Ending ending = new Ending.Exited();
    try (InputStream in = session.output()) {
      var line = new ByteArrayOutputStream();
      for (int next = in.read(); next >= 0; next = in.read()) {
        Asked open = asked;
        if (next == '\n') {
          McpJson.decode(line.toByteArray()).forEach(this::take);
          line = new ByteArrayOutputStream();
        } else if (line.size() == MAX_LINE_BYTES) {
          ending = new Ending.TooLarge();
          break;
        } else {
          line.write(next);
          if (open != null && line.size() % ByteBudget.SMALL_BYTES == 0) {
            Commands.takeRoom(open.order, ByteBudget.SMALL_BYTES);
          }
        }
      }
    } catch (IOException closed) {
      // It has been killed.
    }
    over = true;
    Asked open = asked;
    if (open != null) {
      open.ending.complete(ending);
    }
    session.killSoon();
  }

  private void take(JSONRPCMessage message) {
    Asked open = asked;
    if (message instanceof JSONRPCRequest request) {
      var unknown =
          Map.of("code", McpSchema.ErrorCodes.METHOD_NOT_FOUND, "message", "Not supported");
      boolean ping = McpSchema.METHOD_PING.equals(request.method());
      send(
          Map.of(
              "jsonrpc",
              "2.0",
              "id",
              request.id(),
              ping ? "result" : "error",
              ping ? Map.of() : unknown));
    } else if (message instanceof JSONRPCResponse response
        && open != null
        && open.id.equals(String.valueOf(response.id()))) {
      open.ending.complete(new Ending.Answered(response));
    }
  }
}
