package dev.forkline.api.http;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Answers one route, without blocking. It refuses by throwing, or failing with, a problem. */
@FunctionalInterface
public interface Handler {
  CompletableFuture<ApiAnswer> handle(ApiRequest apiRequest);

  /** For code that waits or computes. Each request gets a virtual thread. */
  static Handler blocking(Function<ApiRequest, ApiAnswer> handler) {
    return apiRequest ->
        CompletableFuture.supplyAsync(() -> handler.apply(apiRequest), Thread::startVirtualThread);
  }
}
