package dev.forkline.worker.call;

import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.Ending;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Where a call's work runs, so that none of it holds up a heartbeat. */
final class CallThreads {
  /** The worker's own thread, for what is quick. */
  static final Executor INLINE = Runnable::run;

  /** For expressions, secret files and certificates. */
  static final Executor ASIDE =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("calls", true));

  /** For replies that are large, or may turn out to be: their values take many times their size. */
  private static final Executor ONE_BY_ONE =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("large-replies", true));

  private static final int MAX_INLINE_BYTES = 64 << 10;
  private static final int MAX_ASIDE_BYTES = 1 << 20;

  private CallThreads() {}

  /** {@code usual} is the thread for this tool's small replies. */
  static Executor forReply(Ending.Replied reply, Executor usual) {
    if (reply.body().length > MAX_ASIDE_BYTES || !Codings.of(reply.headers()).isEmpty()) {
      return ONE_BY_ONE;
    }
    return reply.body().length > MAX_INLINE_BYTES ? ASIDE : usual;
  }
}
