package dev.forkline.worker.mcp;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one stream of server-sent events as it comes, over as many connections as it takes. */
final class SseReader {
  private static final long DEFAULT_RETRY_MILLIS = 500;

  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private final ByteArrayOutputStream data = new ByteArrayOutputStream();
  private boolean afterReturn;
  private @Nullable String id;
  private @Nullable String lastId;
  private long retryMillis = DEFAULT_RETRY_MILLIS;

  /** The data of each event that these bytes make whole. */
  List<byte[]> read(byte[] bytes) {
    var events = new ArrayList<byte[]>();
    for (byte each : bytes) {
      if (each == '\r' || (each == '\n' && !afterReturn)) {
        endLine(events);
      } else if (each != '\n') {
        line.write(each);
      }
      afterReturn = each == '\r';
    }
    return events;
  }

  /** Drops the event that a closed connection left unfinished. */
  void reconnect() {
    line.reset();
    data.reset();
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
    byte[] bytes = line.toByteArray();
    line.reset();
    if (bytes.length == 0) {
      lastId = id;
      if (data.size() > 0) {
        events.add(data.toByteArray());
        data.reset();
      }
      return;
    }
    String[] parts = new String(bytes, UTF_8).split(": ?", 2);
    String value = parts.length > 1 ? parts[1] : "";
    switch (parts[0].replace("\uFEFF", "")) {
      case "data" -> {
        // As bytes, so that what is not UTF-8 is refused by the parser, and not mended here.
        int start = Math.min(parts[0].getBytes(UTF_8).length + 1, bytes.length);
        data.write(bytes, start, bytes.length - start);
        data.write('\n');
      }
      case "id" -> id = value.isEmpty() ? null : value;
      case "retry" ->
          retryMillis = value.matches("[0-9]{1,9}") ? Long.parseLong(value) : retryMillis;
      default -> {}
    }
  }
}
