package dev.forkline.api.http;

import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Brings what has already been done into the audit trail. */
final class AuditNote {
  /** After this the request is answered anyway, so that emergencies need no metadata leader. */
  private static final long WAIT_SECONDS = 2;

  private static final int TRIES = 600;

  private AuditNote() {}

  /** Blocks for a moment. The proposal must be safe to repeat. */
  static <T> CompletableFuture<T> add(Supplier<CompletableFuture<T>> proposal) {
    CompletableFuture<T> added = tryUpTo(TRIES, proposal);
    added.handle((_, _) -> true).completeOnTimeout(false, WAIT_SECONDS, SECONDS).join();
    return added;
  }

  private static <T> CompletableFuture<T> tryUpTo(
      int tries, Supplier<CompletableFuture<T>> proposal) {
    CompletableFuture<T> first = proposal.get();
    return tries == 1
        ? first
        : first.exceptionallyComposeAsync(
            _ -> tryUpTo(tries - 1, proposal), delayedExecutor(1, SECONDS));
  }
}
