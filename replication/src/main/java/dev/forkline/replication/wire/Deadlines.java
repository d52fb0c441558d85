package dev.forkline.replication.wire;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.nio.channels.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.IOUtils;

/**
 * Closes channels whose time is up. A socket's own time-out does not cover a write to a paused
 * peer, and costs four more system calls on each read.
 */
final class Deadlines {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(100);

  /** No time-out is shorter, so one that is set during a sleep is not up before its end. */
  private static final long LONGEST_SLEEP_NANOS = MILLISECONDS.toNanos(1_000);

  private final Map<Channel, Long> dueNanos = new ConcurrentHashMap<>();
  private final Thread reaper =
      Thread.ofPlatform().daemon().name("replication-deadlines").unstarted(this::reap);

  Deadlines() {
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

  /** Returns how long it is until the next may be due. */
  private long closeThoseDue() {
    long now = System.nanoTime();
    dueNanos.forEach(
        (channel, due) -> {
          if (now - due > 0 && dueNanos.remove(channel, due)) {
            IOUtils.cleanup(null, channel);
          }
        });
    long soonest = LONGEST_SLEEP_NANOS;
    for (long due : dueNanos.values()) {
      soonest = Math.min(soonest, due - now);
    }
    return soonest;
  }

  private void reap() {
    try {
      while (true) {
        NANOSECONDS.sleep(Math.max(TICK_NANOS, closeThoseDue()));
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
