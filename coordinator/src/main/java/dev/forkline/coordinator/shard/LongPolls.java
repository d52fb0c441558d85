package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/**
 * Bounds the long polls at this node's leaders. Each node bounds those that it takes, but all of
 * them may be for one workflow.
 */
final class LongPolls {
  /** A waiting poll takes an eighth of this. */
  private static final int HEAP_FOR_EACH = 4 << 10;

  private final Semaphore places;

  LongPolls(long heapBytes) {
    places = new Semaphore((int) (heapBytes / HEAP_FOR_EACH));
  }

  CompletableFuture<Reply> ask(
      Request request, Function<Request, CompletableFuture<Reply>> leader) {
    if (!(request instanceof Request.Get get) || get.waitMillis() == 0) {
      return leader.apply(request);
    }
    if (!places.tryAcquire()) {
      return completedFuture(
          new Reply.Refused(Reply.Cause.OVERLOADED, "Its leader has too many long polls."));
    }
    CompletableFuture<Reply> reply = leader.apply(request);
    reply.whenComplete((_, _) -> places.release());
    return reply;
  }
}
