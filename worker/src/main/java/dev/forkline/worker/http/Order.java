package dev.forkline.worker.http;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.ToolRequest;
import java.util.LinkedHashMap;

/**
 * A request to send. Times are on the worker's clock.
 *
 * @param sendBy no byte leaves after this
 * @param timeoutAt when to stop waiting, for the connection and the reply together, if the call
 *     never waited for room
 * @param maxBytes the largest body that is of use
 */
public record Order(
    Origin origin,
    ToolRequest request,
    boolean write,
    long sendBy,
    long timeoutAt,
    int maxBytes,
    ReplyRoom room,
    Sending sending) {
  /** For a request that is no part of a call. */
  public Order(Origin origin, ToolRequest request, long timeoutAt, int maxBytes, ReplyRoom room) {
    this(origin, request, false, Long.MAX_VALUE, timeoutAt, maxBytes, room, new Sending(null));
  }

  /** For the only request of a process. */
  public Order(Origin origin, ToolRequest request, boolean write, long sendBy, long timeoutAt) {
    this(
        origin,
        request,
        write,
        sendBy,
        timeoutAt,
        Limits.MAX_OUTPUT_BYTES,
        ReplyRoom.unlimited(),
        new Sending(null));
  }

  /** Another request of the same call. */
  public Order then(ToolRequest next, boolean isWrite, long nextSendBy, long nextTimeoutAt) {
    return new Order(origin, next, isWrite, nextSendBy, nextTimeoutAt, maxBytes, room, sending);
  }

  /** When the time-out comes, as far as is known by now. */
  public long dueAt() {
    return timeoutAt + room.waitedMillis();
  }

  /** HTTP lets a proxy send any other method again, if its own connection to the tool breaks. */
  boolean isWriteThatAProxyMayRepeat() {
    return write
        && origin.proxy() != null
        && origin.tls() == null
        && !request.method().equals("POST")
        && !request.method().equals("PATCH");
  }

  /**
   * An empty body counts as one if it comes in chunks. Its end waits until the tool asks for it, or
   * one proxy would hand the next a request with none.
   */
  Order withSomeBody() {
    if (request.body().length > 0) {
      return this;
    }
    var headers = new LinkedHashMap<>(request.headers());
    headers.put("Transfer-Encoding", "chunked");
    headers.put("Expect", "100-continue");
    return then(
        new ToolRequest(request.method(), request.target(), headers, request.body()),
        write,
        sendBy,
        timeoutAt);
  }

  Order to(Origin routed) {
    return new Order(routed, request, write, sendBy, timeoutAt, maxBytes, room, sending);
  }
}
