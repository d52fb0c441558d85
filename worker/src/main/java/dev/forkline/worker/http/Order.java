package dev.forkline.worker.http;

import dev.forkline.runbook.Limits;
import dev.forkline.runbook.tool.Request;

/**
 * A request to send. Times are on the worker's clock.
 *
 * @param sendBy no byte leaves after this
 * @param timeoutAt when to stop waiting, for the connection and the reply together
 * @param portion holds the reply's body. Whoever is given a reply closes it once that is read.
 */
public record Order(
    Origin origin,
    Request request,
    boolean write,
    long sendBy,
    long timeoutAt,
    ReplyRoom.Portion portion) {
  /** For a reply that is no larger than an output. */
  public Order(Origin origin, Request request, boolean write, long sendBy, long timeoutAt) {
    this(
        origin,
        request,
        write,
        sendBy,
        timeoutAt,
        ReplyRoom.SHARED.portion(Limits.MAX_OUTPUT_BYTES));
  }

  Order to(Origin routed) {
    return new Order(routed, request, write, sendBy, timeoutAt, portion);
  }
}
