package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.room.RoundRobin;
import io.netty.channel.EventLoop;

/**
 * Runs dear tasks a few at a time, namespaces in turn, and lets the loop see to its sockets and
 * timers in between. A worker that opened thousands of connections at a stretch would miss its
 * heartbeats, and its reads would start again on the other workers.
 */
final class PacedTasks {
  static final int AT_A_STRETCH = 32;

  private final EventLoop loop;
  private final RoundRobin<String, Runnable> waiting = new RoundRobin<>();
  private int left = AT_A_STRETCH;

  PacedTasks(EventLoop loop) {
    this.loop = loop;
  }

  /** Call it on the loop. */
  void execute(ReplyRoom call, Runnable task) {
    boolean waits = left == 0;
    if (waits) {
      call.beginWait();
    }
    waiting.add(
        call.line().namespace(),
        () -> {
          if (waits) {
            call.endWait();
          }
          task.run();
        });
    runSome();
  }

  private void runSome() {
    while (left > 0 && !waiting.isEmpty()) {
      if (--left == 0) {
        loop.schedule(this::resume, 1, MILLISECONDS);
      }
      requireNonNull(waiting.poll()).run();
    }
  }

  private void resume() {
    left = AT_A_STRETCH;
    runSome();
  }
}
