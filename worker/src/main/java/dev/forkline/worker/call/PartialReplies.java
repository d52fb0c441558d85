package dev.forkline.worker.call;

import dev.forkline.runbook.call.MediaType;
import dev.forkline.runbook.call.Payload;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.RequestEnding;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Finds the 2xx whose body is, or may be, only a part of the answer. */
final class PartialReplies {
  private PartialReplies() {}

  /** Why its connection may have ended early, or null. */
  static @Nullable String whyCut(Tool tool, RequestEnding.Replied reply) {
    if (reply.end() == RequestEnding.End.MARKED || !reply.isSuccess()) {
      return null;
    }
    var type = MediaType.of(reply.headers().get("Content-Type"));
    byte[] body = reply.body();
    boolean coded = Codings.showTheEnd(reply.headers());
    if (reply.end() == RequestEnding.End.CLOSED) {
      return (coded ? body.length == 0 : Payload.isPlainTextOfCutJson(tool, type, body))
          ? "the reply has no length, and its connection was closed before its end"
          : null;
    }
    // Many servers never close TLS properly, so a body that shows its own end is believed.
    return (coded ? body.length > 0 : Payload.isOneStructure(type, body))
        ? null
        : "the reply has no length, and its TLS connection broke off, so it may not be whole";
  }

  /**
   * The same, or why it is a part that nobody asked for. Some APIs give ranges of items as pages.
   */
  static @Nullable String whyNotWhole(Tool tool, RequestEnding.Replied reply) {
    if (reply.status() == 206
        && tool.endpoint().headers().keySet().stream()
            .noneMatch(it -> it.toLowerCase(Locale.ROOT).endsWith("range"))) {
      String range = reply.headers().get("Content-Range", "").toLowerCase(Locale.ROOT);
      int length = reply.body().length;
      if (range.startsWith("bytes") && !range.equals("bytes 0-" + (length - 1) + "/" + length)) {
        return "the reply is a range of bytes that the request did not ask for";
      }
    }
    return whyCut(tool, reply);
  }
}
