package dev.forkline.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Where a process does the cryptography of its links' handshakes. Hundreds of workers dial at once.
 * On the links' own threads that would hold up the beats, whose silence makes more workers dial.
 */
final class HandshakeThreads {
  private static final int COUNT = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);

  static final HandshakeThreads SHARED =
      new HandshakeThreads(
          Executors.newFixedThreadPool(COUNT, new DefaultThreadFactory("handshakes", true)));

  private final Executor threads;

  /** The newest goes first. In their order, each of a long queue would run out of time halfway. */
  private final Deque<Runnable> waiting = new ConcurrentLinkedDeque<>();

  HandshakeThreads(Executor threads) {
    this.threads = threads;
  }

  /** It drops what still waits when the channel closes. */
  Executor of(Channel channel) {
    return work -> {
      waiting.push(
          () -> {
            if (channel.isOpen()) {
              work.run();
            }
          });
      threads.execute(() -> waiting.pop().run());
    };
  }
}
