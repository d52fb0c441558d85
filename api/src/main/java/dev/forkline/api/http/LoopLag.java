package dev.forkline.api.http;

import dev.forkline.coordinator.clock.ClusterClock;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** How long a request waits in its socket for an event loop: as long as a timer is late there. */
final class LoopLag {
  private static final long PROBE_MILLIS = 50;

  /** While a loop keeps time, probes would be most of its work. */
  private static final long CALM_PROBE_MILLIS = 200;

  private static final long ON_TIME_MILLIS = 2;

  private static final class Probe {
    volatile long dueAt = Long.MAX_VALUE;
    volatile long lateMillis;

    void send(Vertx vertx) {
      long pause = lateMillis <= ON_TIME_MILLIS ? CALM_PROBE_MILLIS : PROBE_MILLIS;
      dueAt = ClusterClock.monotonicMillis() + pause;
      vertx.setTimer(
          pause,
          _ -> {
            lateMillis = ClusterClock.monotonicMillis() - dueAt;
            send(vertx);
          });
    }
  }

  private final List<Probe> probes = new CopyOnWriteArrayList<>();

  /** Watches the calling loop from now on. */
  void watch(Vertx vertx) {
    var probe = new Probe();
    probe.send(vertx);
    probes.add(probe);
  }

  /** Of the loop that is furthest behind. Any thread may ask. */
  long millis() {
    long now = ClusterClock.monotonicMillis();
    return probes.stream().mapToLong(p -> Math.max(p.lateMillis, now - p.dueAt)).max().orElse(0);
  }
}
