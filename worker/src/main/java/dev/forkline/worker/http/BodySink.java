package dev.forkline.worker.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletionStage;

/** Takes a reply's body as it comes, on the worker's thread, so it must be quick. */
public interface BodySink {
  /** Whether it wants the body of the 2xx that has these headers. */
  boolean takes(HttpHeaders headers);

  void received(byte[] bytes);

  /** Completes when no more is wanted. A reply that has not ended soon after is cut off. */
  CompletionStage<?> enough();
}
