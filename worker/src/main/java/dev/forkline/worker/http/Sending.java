package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.worker.WorkerState;
import dev.forkline.runbook.tool.Tool;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a write, for as long as bytes of it may leave. That is past its time-out: its
 * socket stays open for a late reply, and the kernel goes on sending. Use it on the worker's
 * thread.
 */
public final class Sending {
  /** Hears how far a write has got. */
  public interface Watcher {
    void left();

    /** Its time-out has passed, and its socket stays open. */
    void overdue(long timeoutMillis);

    /** It has ended unknown, but what may still be making it cannot be stopped. */
    void outlived(long timeoutMillis, String reason);
  }

  /** For a leader to hear of a time-out, and to commit and release the next attempt. */
  private static final long RESEND_SLACK_MILLIS = 5_000;

  private final @Nullable Watcher watcher;
  private volatile long timeoutMillis;
  private volatile long lingerMillis;
  private volatile boolean deduplicated;
  private volatile boolean cheapToRepeat;
  private volatile boolean overdue;
  private volatile @Nullable CompletableFuture<Boolean> goAhead;
  private boolean hurried;
  private boolean cut;
  private @Nullable HttpExchange exchange;

  /** With no watcher, a time-out is an ending, and a late reply a second one. */
  public Sending(@Nullable Watcher watcher) {
    this.watcher = watcher;
  }

  /** From any thread, before it is sent. */
  public void takeLimitsOf(Tool tool, boolean resend) {
    timeoutMillis = tool.timeoutMillis();
    lingerMillis = WorkerState.lingerMillis(tool);
    deduplicated = tool.deduplicatesMillis() > 0;
    // A used connection whose other end has gone shows that only at the time-out.
    long resendsFor = Math.min(tool.deduplicatesMillis(), tool.retryForMillis());
    cheapToRepeat =
        resendsFor >= 2 * timeoutMillis + RESEND_SLACK_MILLIS
            && !resend
            && tool.mcpTool() == null
            && watcher != null;
  }

  /** Before it is sent. No request of it leaves unless this completes with true. */
  public void require(CompletableFuture<Boolean> goAhead) {
    this.goAhead = goAhead;
  }

  /** Whether it has one ending, which comes only when its socket is done with. */
  public boolean isWatched() {
    return watcher != null;
  }

  /** Whether its watcher has heard that. Any thread may ask. */
  public boolean isOverdue() {
    return overdue;
  }

  /** From now on it waits for no late reply. */
  public void stopLingering() {
    hurried = true;
    if (overdue) {
      cut();
    }
  }

  /** No byte leaves after this. */
  public void cut() {
    cut = true;
    if (exchange != null) {
      exchange.cut();
      exchange = null;
    }
  }

  /** Its tool has applied it, so it needs no cut, and its connection may go to another call. */
  public void succeeded() {
    if (exchange != null) {
      exchange.giveConnectionBack();
      exchange = null;
    }
  }

  /** Null if it needs none. Any thread may ask. */
  @Nullable CompletableFuture<Boolean> goAhead() {
    return goAhead;
  }

  boolean isDeduplicated() {
    return deduplicated;
  }

  /** Whether it is one request, which its leader would send again if its connection broke. */
  boolean isCheapToRepeat() {
    return cheapToRepeat;
  }

  boolean isCut() {
    return cut;
  }

  long lingerMillis() {
    return hurried ? 0 : lingerMillis;
  }

  void leftBy(HttpExchange sender) {
    if (watcher != null) {
      exchange = sender;
      watcher.left();
    }
  }

  /** From any thread: its program has it. Whoever runs that ends it before it reports. */
  public void leftForProgram() {
    if (watcher != null) {
      watcher.left();
    }
  }

  /** From any thread: its program has gone, and its report waits for others. */
  public void outlivedProgram(String reason) {
    if (watcher != null) {
      watcher.outlived(timeoutMillis, reason);
    }
  }

  void becameOverdue() {
    overdue = true;
    requireNonNull(watcher).overdue(timeoutMillis);
  }
}
