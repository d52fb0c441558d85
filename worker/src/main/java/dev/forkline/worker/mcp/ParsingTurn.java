package dev.forkline.worker.mcp;

import dev.forkline.worker.call.CallThreads;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.ValueRoom;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Parses one call's messages as there is room for their values. Thread-safe. */
public final class ParsingTurn implements AutoCloseable {
  private final ReplyRoom room;
  private @Nullable ValueRoom kept;
  private boolean closed;

  public ParsingTurn(ReplyRoom room) {
    this.room = room;
  }

  /** If a message {@code isResult}, its room is kept until this is closed. */
  public List<JSONRPCMessage> decode(byte[] text, Predicate<JSONRPCMessage> isResult) {
    ValueRoom taken = ValueRoom.take(text.length, room);
    List<JSONRPCMessage> messages = List.of();
    try {
      messages = CallThreads.offTheCarrier(room, () -> McpJson.decode(text));
      return messages;
    } finally {
      giveBackUnless(messages.stream().anyMatch(isResult), taken);
    }
  }

  private synchronized void giveBackUnless(boolean wanted, ValueRoom taken) {
    if (wanted && !closed && kept == null) {
      kept = taken;
    } else {
      taken.close();
    }
  }

  @Override
  public synchronized void close() {
    if (kept != null && !closed) {
      kept.close();
    }
    closed = true;
  }
}
