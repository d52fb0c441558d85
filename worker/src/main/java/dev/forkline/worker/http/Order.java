package dev.forkline.worker.http;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.call.ToolRequest;
import org.jspecify.annotations.Nullable;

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

  /** Whether it may take a used connection, and leave its own to other calls. */
  boolean sharesConnections() {
    return !write
        || (sending.isCheapToRepeat()
            && request.body().length <= ByteBudget.SMALL_BYTES
            && !isPlainWriteByProxy());
  }

  /** Squid also sends a POST to its next server, unless it has passed on a byte of its body. */
  boolean wantsATunnel() {
    return isPlainWriteByProxy() && (isIdempotent() || request.body().length == 0);
  }

  /** HTTP lets a proxy send those again, if its own connection to the tool breaks. */
  boolean isWriteThatAProxyMayRepeat() {
    return isPlainWriteByProxy() && isIdempotent();
  }

  private boolean isPlainWriteByProxy() {
    return write && origin.proxy() != null && origin.tls() == null;
  }

  private boolean isIdempotent() {
    return !request.method().equals("POST") && !request.method().equals("PATCH");
  }

  /** An empty body becomes a line break. Null if its tool might store or parse that. */
  @Nullable Order withSomeBody() {
    if (request.body().length > 0) {
      return this;
    }
    boolean typed = request.headers().keySet().stream().anyMatch("Content-Type"::equalsIgnoreCase);
    return request.method().equals("PUT") || (typed && !isIdempotent())
        ? null
        : then(
            new ToolRequest(
                request.method(), request.target(), request.headers(), new byte[] {'\n'}),
            write,
            sendBy,
            timeoutAt);
  }

  Order to(Origin routed) {
    return routed.proxy() == null
        ? this
        : new Order(routed, request, write, sendBy, timeoutAt, maxBytes, room, sending);
  }
}
