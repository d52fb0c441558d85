package dev.forkline.worker.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletionStage;

/** Takes a reply's body as it comes, on the worker's thread, so it must be quick. */
public interface BodySink {
  /** Whether it wants the body of the 2xx that has these headers. */
  boolean takes(HttpHeaders headers);

  /** Returns how many bytes it now holds. To bound those is its own job. */
  int received(ByteBuf bytes);

  /** Whether it has just come to need a pause. {@code caughtUp} then runs once, on any thread. */
  boolean fallsBehind(Runnable caughtUp);

  /** Completes when no more is wanted. A reply that has not ended soon after is cut off. */
  CompletionStage<?> enough();
}
