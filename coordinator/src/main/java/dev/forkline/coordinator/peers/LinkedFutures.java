package dev.forkline.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.Threads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** Joins futures so that giving up on the outer one also stops the work behind it. */
public final class LinkedFutures {
  /** Not the common pool, which on two cores is one thread that anyone may block. */
  static final ScheduledExecutorService TIMER = Threads.pool("timer", 1);

  private LinkedFutures() {}

  /** Cancels {@code inner} once {@code outer} has ended, in whatever way. */
  public static <T> CompletableFuture<T> within(
      CompletableFuture<?> outer, CompletableFuture<T> inner) {
    outer.whenComplete(
        (_, _) -> {
          if (!inner.isDone()) { // Cancelling fills in a stack trace even when it comes too late.
            inner.cancel(false);
          }
        });
    return inner;
  }

  /** Fails {@code future} with an {@link UnavailableException} if it is still open at the time. */
  public static <T> CompletableFuture<T> expire(
      CompletableFuture<T> future, long afterMillis, Supplier<String> reason) {
    if (!future.isDone()) {
      var timer =
          TIMER.schedule(
              () -> future.completeExceptionally(new UnavailableException(reason.get())),
              afterMillis,
              MILLISECONDS);
      future.whenComplete((_, _) -> timer.cancel(false));
    }
    return future;
  }

  /** The results in order, or a failure if any has failed. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
