package dev.forkline.worker.command;

import com.google.common.util.concurrent.MoreExecutors;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.worker.mcp.McpJson;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The lines of JSON-RPC to and from an MCP server. One request at a time is open. */
final class StdioWire {
  /** A text is escaped in its line, and often repeated as structured content. */
  private static final int MAX_LINE_BYTES = 2 * Limits.MAX_OUTPUT_BYTES;

  /** How a request ended. */
  sealed interface Ending {
    record Answered(JSONRPCResponse response) implements Ending {
      boolean isError() {
        return !(response.result() instanceof Map<?, ?> result)
            || Boolean.TRUE.equals(result.get("isError"));
      }
    }

    record TooLarge() implements Ending {}

    record Exited() implements Ending {}

    record TimedOut() implements Ending {}
  }

  private record Asked(String id, IntConsumer takeRoom, CompletableFuture<Ending> ending) {}

  private final InputStream answers;
  private final OutputStream requests;
  private final Executor writer = MoreExecutors.newSequentialExecutor(ProcessSession.PIPES);
  private volatile @Nullable Asked asked;
  private volatile boolean over;

  StdioWire(InputStream answers, OutputStream requests) {
    this.answers = answers;
    this.requests = requests;
  }

  void listen(Runnable whenOver) {
    ProcessSession.PIPES.execute(
        () -> {
          Ending ending = readLines();
          over = true;
          Asked open = asked;
          if (open != null) {
            open.ending.complete(ending);
          }
          whenOver.run();
        });
  }

  boolean isOver() {
    return over;
  }

  /** {@code takeRoom} returns once so many more bytes of the answer may be held. */
  CompletableFuture<Ending> expect(String id, IntConsumer takeRoom) {
    var open = new Asked(id, takeRoom, new CompletableFuture<>());
    asked = open;
    if (over) {
      open.ending.complete(new Ending.Exited());
    }
    return open.ending;
  }

  void expectNothing() {
    asked = null;
  }

  /** A server that reads nothing must not keep its caller past the time-out. */
  void send(Map<String, ?> message) {
    writer.execute(
        () -> {
          try {
            requests.write(McpJson.encode(message));
            requests.write('\n');
            requests.flush();
          } catch (IOException exited) {
            // Its output ends too.
          }
        });
  }

  private Ending readLines() {
    try (answers) {
      var line = new ByteArrayOutputStream();
      var chunk = new byte[ByteBudget.SMALL_BYTES];
      for (int count = answers.read(chunk); count >= 0; count = answers.read(chunk)) {
        for (int i = 0; i < count; i++) {
          Asked open = asked;
          if (chunk[i] == '\n') {
            McpJson.decode(line.toByteArray()).forEach(this::take);
            line = new ByteArrayOutputStream();
          } else if (line.size() == MAX_LINE_BYTES) {
            return new Ending.TooLarge();
          } else {
            line.write(chunk[i]);
            if (open != null && line.size() % ByteBudget.SMALL_BYTES == 0) {
              open.takeRoom.accept(ByteBudget.SMALL_BYTES);
            }
          }
        }
      }
    } catch (IOException closed) {
      // It has been let go.
    }
    return new Ending.Exited();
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
