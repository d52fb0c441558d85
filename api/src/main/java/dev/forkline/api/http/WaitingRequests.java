package dev.forkline.api.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The long polls and streams that are waiting, so that a node that stops can send them elsewhere.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Waits are meant to be told apart by identity.
final class WaitingRequests {
  private final Lot polls = new Lot();
  private final Lot streams = new Lot();

  CompletableFuture<?> add(CompletableFuture<?> wait, boolean ofAStream) {
    return (ofAStream ? streams : polls).add(wait);
  }

  /** A stream's client resumes elsewhere by itself, and loses nothing. */
  void endStreams() {
    streams.close();
  }

  void endAll() {
    streams.close();
    polls.close();
  }

  private static final class Lot {
    private final Set<CompletableFuture<?>> waits = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    CompletableFuture<?> add(CompletableFuture<?> wait) {
      waits.add(wait);
      wait.whenComplete((_, _) -> waits.remove(wait));
      if (closed) {
        wait.cancel(false);
      }
      return wait;
    }

    void close() {
      closed = true;
      waits.forEach(wait -> wait.cancel(false));
    }
  }
}
