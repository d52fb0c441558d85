package dev.forkline.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.process.Threads;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** Joins futures so that giving up on the outer one also stops the work behind it. */
public final class LinkedFutures {
  /** Not the common pool, which on two cores is one thread that anyone may block. */
  static final ScheduledExecutorService TIMER = Threads.pool("timer", 1);

  /** Thousands are given up at once, and a stack trace would be most of what each costs. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final CancellationException GIVEN_UP = new CancellationException();

  private LinkedFutures() {}

  static void cancel(CompletableFuture<?> future) {
    future.completeExceptionally(GIVEN_UP);
  }

  /** Like {@code whenComplete}, which would wrap each failure with a new stack trace. */
  static <T> void onEnd(CompletableFuture<T> future, BiConsumer<T, Throwable> action) {
    future.handle(
        (result, failure) -> {
          action.accept(result, failure);
          return true;
        });
  }

  /** Cancels {@code inner} once {@code outer} has ended, in whatever way. */
  public static <T> CompletableFuture<T> within(
      CompletableFuture<?> outer, CompletableFuture<T> inner) {
    onEnd(outer, (_, _) -> cancel(inner));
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
      onEnd(future, (_, _) -> timer.cancel(false));
    }
    return future;
  }

  /** The results in order, or a failure if any has failed. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }
}
