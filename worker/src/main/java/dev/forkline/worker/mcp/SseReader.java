package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Limits;
import dev.forkline.worker.http.ByteBlocks;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one stream of server-sent events as it comes, over as many connections as it takes. */
final class SseReader {
  private static final long DEFAULT_RETRY_MILLIS = 500;

  /** More than an id that a header could take back. */
  private static final int MAX_FIELD_BYTES = 64 << 10;

  private final ByteBlocks line = new ByteBlocks();
  private final ByteBlocks data = new ByteBlocks();
  private boolean overflowed;
  private boolean afterReturn;
  private @Nullable String id;
  private @Nullable String lastId;
  private long retryMillis = DEFAULT_RETRY_MILLIS;

  /** The data of each event that these bytes make whole. */
  List<byte[]> read(byte[] bytes) {
    var events = new ArrayList<byte[]>();
    int start = 0;
    for (int at = 0; at < bytes.length && !overflowed; at++) {
      byte each = bytes[at];
      if (each == '\r' || (each == '\n' && !afterReturn)) {
        extendLine(bytes, start, at);
        endLine(events);
      }
      afterReturn = each == '\r';
      start = afterReturn || each == '\n' ? at + 1 : start;
    }
    extendLine(bytes, start, bytes.length);
    return events;
  }

  /** Those of the event that is not whole yet. */
  int heldBytes() {
    return line.size() + data.size();
  }

  /** Whether an event was larger than a reply may be. It reads no more then. */
  boolean hasOverflowed() {
    return overflowed;
  }

  private void extendLine(byte[] bytes, int from, int to) {
    line.add(Unpooled.wrappedBuffer(bytes, from, to - from));
    overflowed |= heldBytes() > Limits.MAX_OUTPUT_BYTES;
  }

  /** Drops the event that a closed connection left unfinished. */
  void reconnect() {
    line.clear();
    data.clear();
    id = lastId;
  }

  /** The id of the last whole event, if the stream can be resumed. */
  @Nullable String lastId() {
    return lastId;
  }

  /** How long the server wants us to wait before resuming. */
  long retryMillis() {
    return retryMillis;
  }

  private void endLine(List<byte[]> events) {
    byte[] bytes = line.take();
    if (bytes.length == 0) {
      lastId = id;
      if (data.size() > 0) {
        events.add(data.take());
      }
      return;
    }
    String[] parts =
        new String(bytes, 0, Math.min(bytes.length, MAX_FIELD_BYTES), UTF_8).split(": ?", 2);
    String value = parts.length > 1 ? parts[1] : "";
    switch (parts[0].replace("\uFEFF", "")) {
      case "data" -> {
        // As bytes, so that what is not UTF-8 is refused by the parser, and not mended here.
        int start = Math.min(parts[0].getBytes(UTF_8).length + 1, bytes.length);
        data.add(Unpooled.wrappedBuffer(bytes, start, bytes.length - start));
        data.add(Unpooled.wrappedBuffer(new byte[] {'\n'}));
      }
      case "id" -> id = value.isEmpty() ? null : value;
      case "retry" ->
          retryMillis = value.matches("[0-9]{1,9}") ? Long.parseLong(value) : retryMillis;
      default -> {}
    }
  }
}
