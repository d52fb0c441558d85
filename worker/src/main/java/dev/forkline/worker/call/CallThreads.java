package dev.forkline.worker.call;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.RoundRobin;
import dev.forkline.worker.http.Codings;
import dev.forkline.worker.http.ReplyRoom;
import dev.forkline.worker.http.RequestEnding;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a call's work runs, so that none of it holds up a heartbeat. Lines take turns there. */
public final class CallThreads {
  /** The worker's own thread, for what is quick. */
  static final Executor INLINE = Runnable::run;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** The JVM is told that it has one core, to keep it small. Its launcher knows better. */
  private static final int CORES = Integer.getInteger("forkline.cores", 1);

  /** For what has proved slow, or may block, so that even one core has several. */
  static final CallThreads ASIDE = new CallThreads("calls", Math.max(4, oneFor(512L << 20)));

  /**
   * For replies that are large, or may turn out to be. Their values take many times their size, and
   * a collection stops the worker while it copies them.
   */
  private static final CallThreads LARGE = new CallThreads("large-replies", oneFor(4L << 30));

  /** Its tasks hold room that those of the others may wait for. */
  private static final CallThreads FOR_SESSIONS = new CallThreads("mcp-replies", 1);

  private static final ByteBudget.Line OF_NO_CALL = new ByteBudget.Line("", "");
  private static final int MAX_ASIDE_BYTES = 1 << 20;

  private static final ThreadLocal<QuickWork> QUICK =
      ThreadLocal.withInitial(() -> new QuickWork(System::nanoTime));

  private final Executor threads;
  private final RoundRobin<ByteBudget.Line, Runnable> tasks = new RoundRobin<>();

  private CallThreads(String name, int count) {
    threads = Executors.newFixedThreadPool(count, new DefaultThreadFactory(name, true));
  }

  /** A thread for each part of the heap of this size, as far as there are cores. */
  private static int oneFor(long bytes) {
    return Math.clamp(Math.ceilDiv(HEAP_BYTES, bytes), 1, CORES);
  }

  /** {@code usual} is the thread for this tool's small replies. */
  static Executor forReply(RequestEnding.Replied reply, ByteBudget.Line line, Executor usual) {
    if (reply.body().length > MAX_ASIDE_BYTES || !Codings.of(reply.headers()).isEmpty()) {
      return LARGE.of(line);
    }
    return reply.body().length > ByteBudget.SMALL_BYTES ? ASIDE.of(line) : usual;
  }

  /** Null if it was too much for the worker's own thread. So it must have no effect. */
  static <T> @Nullable T ifQuick(Supplier<T> work) {
    return QUICK.get().attempt(work);
  }

  /**
   * Keeps work that only computes off the carrier of the virtual threads. While that is busy, one
   * of them can be next in line for a lock, and the worker's own thread would wait behind it.
   */
  public static <T> T offTheCarrier(ReplyRoom call, Supplier<T> work) {
    if (!Thread.currentThread().isVirtual()) {
      return work.get();
    }
    call.beginWait();
    Supplier<T> inTurn =
        () -> {
          call.endWait();
          return work.get();
        };
    try {
      return CompletableFuture.supplyAsync(inTurn, FOR_SESSIONS.of(call.line())).join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  Executor ofNoCall() {
    return of(OF_NO_CALL);
  }

  Executor of(ByteBudget.Line line) {
    return task -> {
      add(line, task);
      threads.execute(() -> next().run());
    };
  }

  private synchronized void add(ByteBudget.Line line, Runnable task) {
    tasks.add(line, task);
  }

  private synchronized Runnable next() {
    return requireNonNull(tasks.poll());
  }
}
