package dev.forkline.worker.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Runs dear tasks a few at a time, in order, and lets the loop see to its sockets and timers in
 * between. A worker that opened thousands of connections at a stretch would miss its heartbeats,
 * and its reads would start again on the other workers.
 */
final class Trickle {
  static final int AT_A_STRETCH = 32;

  private final EventLoop loop;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int left = AT_A_STRETCH;

  Trickle(EventLoop loop) {
    this.loop = loop;
  }

  /** Call it on the loop. */
  void execute(Runnable task) {
    waiting.add(task);
    runSome();
  }

  private void runSome() {
    while (left > 0 && !waiting.isEmpty()) {
      if (--left == 0) {
        loop.schedule(this::resume, 1, MILLISECONDS);
      }
      waiting.remove().run();
    }
  }

  private void resume() {
    left = AT_A_STRETCH;
    runSome();
  }
}
