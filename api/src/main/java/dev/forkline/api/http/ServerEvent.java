package dev.forkline.api.http;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One server-sent event, whose data is a view. */
public record ServerEvent(String name, @Nullable Integer id, Object view) {
  static final String TYPE = "text/event-stream";

  /** No events give a comment, which keeps proxies from closing a quiet stream. */
  static AnswerText render(List<ServerEvent> events) {
    AnswerText text = new AnswerText().append(events.isEmpty() ? ":\n\n" : "");
    for (ServerEvent event : events) {
      text.append("event: " + event.name + (event.id == null ? "" : "\nid: " + event.id));
      ApiJson.write(event.view, text.append("\ndata: ")).append("\n\n");
    }
    return text;
  }
}
