package dev.forkline.replication.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.nio.channels.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.IOUtils;

/**
 * Closes channels whose time is up. A socket's own time-out does not cover a write to a paused
 * peer, and costs four more system calls on each read.
 */
final class ChannelDeadlines {
  private static final long TICK_MILLIS = 100;

  private final Map<Channel, Long> dueNanos = new ConcurrentHashMap<>();
  private final Thread reaper =
      Thread.ofPlatform().daemon().name("replication-deadlines").unstarted(this::reap);

  ChannelDeadlines() {
    reaper.start();
  }

  void set(Channel channel, long millis) {
    dueNanos.put(channel, System.nanoTime() + MILLISECONDS.toNanos(millis));
  }

  /** Returns whether the deadline was met. */
  boolean clear(Channel channel) {
    return dueNanos.remove(channel) != null;
  }

  void drop(Channel channel) {
    dueNanos.remove(channel);
    IOUtils.cleanup(null, channel);
  }

  void close() {
    reaper.interrupt();
    dueNanos.keySet().forEach(this::drop);
  }

  private void reap() {
    try {
      while (true) {
        Thread.sleep(TICK_MILLIS);
        long now = System.nanoTime();
        dueNanos.forEach(
            (channel, due) -> {
              if (now - due > 0 && dueNanos.remove(channel, due)) {
                IOUtils.cleanup(null, channel);
              }
            });
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
