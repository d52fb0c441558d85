package dev.forkline.worker.mcp;

import dev.forkline.worker.http.ByteBlocks;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A stream's bytes on their way from the worker's thread to their session's. Thread-safe. */
final class StreamBuffer {
  private static final int FULL_BYTES = 16 << 10;

  private final ByteBlocks bytes = new ByteBlocks();
  private @Nullable Runnable onEmptied;

  /** Returns how many it held before. */
  synchronized int add(ByteBuf more) {
    int before = bytes.size();
    bytes.add(more);
    return before;
  }

  /** Whether it is full, and nobody was waiting for it yet. */
  synchronized boolean awaitIfFull(Runnable emptied) {
    boolean waits = onEmptied == null && bytes.size() >= FULL_BYTES;
    if (waits) {
      onEmptied = emptied;
    }
    return waits;
  }

  synchronized byte[] take() {
    if (onEmptied != null) {
      onEmptied.run();
      onEmptied = null;
    }
    return bytes.take();
  }
}
