package dev.forkline.bench.tools;

import dev.forkline.bench.workload.Documents;
import dev.forkline.bench.workload.ReplyBody;
import io.vertx.core.http.HttpServerResponse;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a caller gets: a {@code body} that is still to be padded, or else some {@code json}. */
record ToolReply(int status, @Nullable ReplyBody body, byte @Nullable [] json) {
  static ToolReply refusal(int status, String problem) {
    return new ToolReply(status, null, Documents.write(Map.of("error", problem)));
  }

  void sendTo(HttpServerResponse response) {
    if (response.closed() || status == CallRecord.DROPPED) {
      return;
    }
    if (status == CallRecord.LOST) {
      response.reset(2); // HTTP/1.1 has no reset: this closes the socket.
    } else {
      ToolRoutes.send(response, status, body != null ? body.bytes() : Objects.requireNonNull(json));
    }
  }
}
