package dev.forkline.api.http;

import io.vertx.core.buffer.Buffer;
import org.jspecify.annotations.Nullable;

/** One server-sent event, whose data is a view. */
public record ServerEvent(String name, @Nullable Integer id, Object view) {
  void appendTo(Buffer stream) {
    stream
        .appendString("event: " + name + (id == null ? "" : "\nid: " + id) + "\ndata: ")
        .appendBuffer(Wire.render(view))
        .appendString("\n\n");
  }
}
