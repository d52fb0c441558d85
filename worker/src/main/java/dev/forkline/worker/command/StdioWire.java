package dev.forkline.worker.command;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.common.util.concurrent.MoreExecutors;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.worker.http.ByteBlocks;
import dev.forkline.worker.mcp.McpJson;
import dev.forkline.worker.mcp.ServerRequests;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCRequest;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The lines of JSON-RPC to and from an MCP server. One request at a time is open. */
final class StdioWire {
  /** A text is escaped in its line, and often repeated as structured content. */
  private static final int MAX_LINE_BYTES = 2 * Limits.MAX_OUTPUT_BYTES;

  private static final byte[] PROTOCOL = "\"jsonrpc\"".getBytes(US_ASCII);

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

  /** {@code takeRoom} is null while no call waits for it. */
  private record Asked(
      String id,
      @Nullable IntConsumer takeRoom,
      Function<byte[], List<JSONRPCMessage>> decoder,
      CompletableFuture<Ending> ending) {}

  private final InputStream answers;
  private final OutputStream requests;
  private final Executor writer = MoreExecutors.newSequentialExecutor(ProcessSession.PIPES);
  private final ServerRequests ownRequests = new ServerRequests();
  private volatile @Nullable Asked asked;
  private volatile boolean over;
  private boolean namesProtocol;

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

  /** {@code takeRoom} returns once a line of so many bytes may be held. */
  CompletableFuture<Ending> expect(
      String id, IntConsumer takeRoom, Function<byte[], List<JSONRPCMessage>> decoder) {
    Asked left = asked;
    var open =
        new Asked(id, takeRoom, decoder, left == null ? new CompletableFuture<>() : left.ending);
    asked = open;
    if (over) {
      open.ending.complete(new Ending.Exited());
    }
    return open.ending;
  }

  /** Keeps the open request's answer for the next call that expects it. */
  Future<Ending> leaveOpen() {
    Asked open = requireNonNull(asked);
    asked = new Asked(open.id, null, McpJson::decode, open.ending);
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
      var line = new ByteBlocks();
      boolean unwanted = false;
      var chunk = new byte[ByteBudget.SMALL_BYTES];
      for (int count = answers.read(chunk); count >= 0; count = answers.read(chunk)) {
        for (ByteBuf rest = Unpooled.wrappedBuffer(chunk, 0, count); rest.isReadable(); ) {
          Asked open = asked;
          int end = rest.bytesBefore((byte) '\n');
          ByteBuf part = rest.readSlice(end < 0 ? rest.readableBytes() : end + 1);
          int size = line.size() + part.readableBytes();
          if (size > MAX_LINE_BYTES) {
            return new Ending.TooLarge();
          }
          // Between calls, nobody has room for a long line, and it answers nothing.
          IntConsumer takeRoom = open == null ? null : open.takeRoom;
          unwanted |= takeRoom == null && size > ByteBudget.SMALL_BYTES;
          if (!unwanted) {
            if (takeRoom != null && size > ByteBudget.SMALL_BYTES) {
              takeRoom.accept(size);
            }
            line.add(part);
          }
          if (end >= 0) {
            byte[] text = line.take();
            if (!unwanted) {
              takeLine(text, open);
            }
            unwanted = false;
          }
        }
      }
    } catch (IOException closed) {
      // It has been let go.
    }
    return new Ending.Exited();
  }

  /**
   * A line of a log may have an id too. It does not name the protocol, as most servers' answers do.
   */
  private void takeLine(byte[] text, @Nullable Asked open) {
    boolean named = Bytes.indexOf(text, PROTOCOL) >= 0;
    if (named || !namesProtocol) {
      List<JSONRPCMessage> messages =
          open == null ? McpJson.decode(text) : open.decoder.apply(text);
      namesProtocol |= named && messages.stream().anyMatch(JSONRPCResponse.class::isInstance);
      messages.forEach(this::take);
    }
  }

  private void take(JSONRPCMessage message) {
    Asked open = asked;
    if (message instanceof JSONRPCRequest request && ownRequests.admit(request)) {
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
      writer.execute(ownRequests::answered);
    } else if (message instanceof JSONRPCResponse response
        && open != null
        && answers(response, open.id)) {
      open.ending.complete(new Ending.Answered(response));
    }
  }

  static boolean answers(JSONRPCMessage message, String id) {
    return message instanceof JSONRPCResponse response && id.equals(String.valueOf(response.id()));
  }
}
