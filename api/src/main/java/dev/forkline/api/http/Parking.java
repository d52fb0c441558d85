package dev.forkline.api.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The long polls and streams that are waiting, so that a node that stops can send them elsewhere.
 */
@SuppressWarnings("CollectionUndefinedEquality") // Waits are meant to be told apart by identity.
final class Parking {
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
