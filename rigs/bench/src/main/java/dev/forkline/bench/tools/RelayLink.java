package dev.forkline.bench.tools;

import dev.forkline.bench.workload.Documents;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import java.util.ArrayList;
import java.util.List;

/** One end of the connection between a {@link Relay} and its server. For the socket's thread. */
final class RelayLink<T> {
  static final String PATH = "/relay";
  static final int MAX_MESSAGE_BYTES = 1 << 28;

  /** Each way. It is what a relay adds to a call, and what keeps its packets few. */
  private static final long GATHER_MILLIS = 2;

  record Asked(long id, ToolRequest request) {}

  record Answered(long id, ToolReply reply) {}

  private final Vertx vertx;
  private final WebSocketBase socket;
  private final List<T> gathered = new ArrayList<>();

  RelayLink(Vertx vertx, WebSocketBase socket) {
    this.vertx = vertx;
    this.socket = socket;
  }

  void send(T message) {
    gathered.add(message);
    if (gathered.size() == 1) {
      vertx.setTimer(
          GATHER_MILLIS,
          _ -> {
            socket.writeBinaryMessage(Buffer.buffer(Documents.write(gathered)));
            gathered.clear();
          });
    }
  }
}
