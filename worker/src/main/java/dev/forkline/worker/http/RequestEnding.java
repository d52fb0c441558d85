package dev.forkline.worker.http;

import dev.forkline.runbook.call.ToolReply;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a request got. A reason may quote the tool, so it may hold a secret. */
public sealed interface RequestEnding {
  /** A few words for an error. */
  default String summary() {
    return switch (this) {
      case Replied reply -> reply.tooLarge() ? "the reply is too large" : "HTTP " + reply.status();
      case NoConnection(var reason) -> reason;
      case Barred(var reason) -> reason;
      case Broken(var reason) -> reason;
      case TimedOut _, TooLate _ -> "no answer in time";
    };
  }

  /** What showed where a reply's body ended. */
  enum End {
    /** Its length, or its last chunk. */
    MARKED,
    /** Its connection was closed, as it also is when the server fails. */
    CLOSED,
    /** Its TLS connection was never properly closed. */
    BROKEN_OFF
  }

  /**
   * @param body only its start, if it was too large
   * @param maybeToACopy whether a proxy may have sent the write twice, and this answers the second
   */
  record Replied(
      int status, HttpHeaders headers, byte[] body, boolean tooLarge, End end, boolean maybeToACopy)
      implements RequestEnding {
    public Replied(int status, HttpHeaders headers, byte[] body, boolean tooLarge) {
      this(status, headers, body, tooLarge, End.MARKED, false);
    }

    public boolean isSuccess() {
      return status / 100 == 2;
    }

    /** Whether the same request may fare better later. */
    public boolean isPassingTrouble() {
      return status >= 500 || ToolReply.isCutShort(status) || status == 429;
    }

    /** Null if it is absent. Different values of a repeated one are joined with commas. */
    public @Nullable String header(String name) {
      List<String> values = headers.getAll(name);
      return values.isEmpty() ? null : String.join(", ", new LinkedHashSet<>(values));
    }
  }

  /** No byte of the request was sent. */
  record NoConnection(String reason) implements RequestEnding {}

  /** Nothing was dialled, because this worker may not call that address. */
  record Barred(String reason) implements RequestEnding {}

  /** No byte was sent, because {@link Order#sendBy} had passed. */
  record TooLate() implements RequestEnding {}

  /** The tool may have the request, and no whole reply came. */
  record Broken(String reason) implements RequestEnding {}

  /** The tool may have the request. For a write, {@link Replied} may still follow. */
  record TimedOut() implements RequestEnding {}
}
