package dev.forkline.api.http;

import io.vertx.core.buffer.Buffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One server-sent event, whose data is a view. */
public record ServerEvent(String name, @Nullable Integer id, Object view) {
  static final String TYPE = "text/event-stream";

  /** No events give a comment, which keeps proxies from closing a quiet stream. */
  static Buffer render(List<ServerEvent> events) {
    Buffer text = Buffer.buffer(events.isEmpty() ? ":\n\n" : "");
    for (ServerEvent event : events) {
      text.appendString("event: " + event.name + (event.id == null ? "" : "\nid: " + event.id))
          .appendString("\ndata: ")
          .appendBuffer(Wire.render(event.view))
          .appendString("\n\n");
    }
    return text;
  }
}
