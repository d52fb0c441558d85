package dev.forkline.worker.mcp;

import dev.forkline.worker.http.ReplyRoom;
import io.modelcontextprotocol.spec.McpSchema.JSONRPCMessage;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * One session's turn at parsing. A large message's values take many times its size, so a process
 * holds those of only one at a time. Thread-safe.
 */
final class ParsingTurn implements AutoCloseable {
  private static final int LARGE_BYTES = 128 << 10;
  private static final Semaphore TURN = new Semaphore(1, true);

  private final ReplyRoom room;
  private boolean kept;
  private boolean closed;

  ParsingTurn(ReplyRoom room) {
    this.room = room;
  }

  /** If a message {@code isResult}, the turn lasts until this is closed. */
  List<JSONRPCMessage> decode(byte[] text, Predicate<JSONRPCMessage> isResult)
      throws InterruptedException {
    if (text.length <= LARGE_BYTES) {
      return McpJson.decode(text);
    }
    room.beginWait();
    try {
      TURN.acquire();
    } finally {
      room.endWait();
    }
    List<JSONRPCMessage> messages = List.of();
    try {
      messages = McpJson.decode(text);
      return messages;
    } finally {
      endTurnUnless(messages.stream().anyMatch(isResult));
    }
  }

  private synchronized void endTurnUnless(boolean wanted) {
    if (wanted && !closed) {
      kept = true;
    } else {
      TURN.release();
    }
  }

  @Override
  public synchronized void close() {
    if (kept && !closed) {
      TURN.release();
    }
    closed = true;
  }
}
