package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.room.MemoryShare;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bounds the long polls at this node's leaders. Each node bounds those that it takes, but all of
 * them may be for one workflow.
 */
final class LongPolls {
  private static final int POLL_BYTES = 512;

  private final MemoryShare memory;

  LongPolls(MemoryShare memory) {
    this.memory = memory;
  }

  CompletableFuture<Reply> ask(
      Request request, Function<Request, CompletableFuture<Reply>> leader) {
    if (!(request instanceof Request.Get get) || get.waitMillis() == 0) {
      return leader.apply(request);
    }
    if (memory.freeBytes() < POLL_BYTES) {
      return completedFuture(
          new Reply.Refused(Reply.Cause.OVERLOADED, "Its leader has too many long polls."));
    }
    CompletableFuture<Reply> reply = leader.apply(request);
    memory.add(POLL_BYTES);
    reply.whenComplete((_, _) -> memory.add(-POLL_BYTES));
    return reply;
  }
}
