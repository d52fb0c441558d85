package dev.forkline.worker;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.CallId;
import dev.forkline.core.worker.WorkerEvent;
import dev.forkline.worker.call.CommandOrder;
import dev.forkline.worker.http.ReplyRoom;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Where staged reads wait with their places until they have a deadline to leave by. Thread-safe.
 */
final class FoundPlaces {
  private final Map<CallId, CompletableFuture<Long>> deadlines = new ConcurrentHashMap<>();
  private final Consumer<WorkerEvent> events;

  /** {@code events} may be called from any thread. */
  FoundPlaces(Consumer<WorkerEvent> events) {
    this.events = events;
  }

  void expect(CallId read) {
    deadlines.put(read, new CompletableFuture<>());
  }

  /** Says that the read has its place. The wait for the answer is not its tool's time. */
  CompletableFuture<Long> ask(CallId read, ReplyRoom room) {
    CompletableFuture<Long> deadline = requireNonNull(deadlines.get(read));
    room.beginWait();
    CompletableFuture<Long> waited = deadline.whenComplete((_, _) -> room.endWait());
    events.accept(new WorkerEvent.FoundPlace(read));
    return waited;
  }

  /** The deadline of a command that has its place. It blocks while a staged read has none. */
  long sendBy(CommandOrder order) {
    CallId call = order.call().id();
    return deadlines.containsKey(call) ? ask(call, order.room()).join() : order.sendBy();
  }

  void proceed(CallId read, long deadline) {
    CompletableFuture<Long> awaited = deadlines.remove(read);
    if (awaited != null) {
      awaited.complete(deadline);
    }
  }

  void ended(CallId read) {
    proceed(read, Long.MIN_VALUE);
  }
}
