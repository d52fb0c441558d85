package dev.forkline.worker.http;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections that no call holds. A server may close a used connection at any instant, and a
 * write that crossed that close would be in doubt for nothing. So reads reuse connections, and a
 * write takes one that is new. A tool that is out of files accepts no new one until an old one
 * closes, so none is kept while a write is stuck there.
 */
final class Connections {
  private static final long MAX_IDLE_MILLIS = 15_000;

  /** Below the 2 s after which the least patient common servers close a silent connection. */
  private static final long MAX_SPARE_MILLIS = 1_000;

  private static final long WARM_FOR_MILLIS = 5_000;
  private static final long SWEEP_MILLIS = 250;

  private final Bootstrap bootstrap;
  private final Backlogs backlogs;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Map<Origin, Deque<Parked>> idle = new HashMap<>();
  private final Map<Origin, Parked> spares = new HashMap<>();
  private final Map<Origin, Long> warmUntil = new HashMap<>();
  private boolean sweeping;

  Connections(Bootstrap bootstrap, Backlogs backlogs, EventLoop loop, LongSupplier clock) {
    this.bootstrap = bootstrap;
    this.backlogs = backlogs;
    this.loop = loop;
    this.clock = clock;
  }

  boolean hasIdle(Origin origin) {
    Deque<Parked> parked = idle.get(origin);
    return parked != null && !parked.isEmpty();
  }

  Connection forRead(Origin origin) {
    Deque<Parked> parked = idle.get(origin);
    while (parked != null && !parked.isEmpty()) {
      Connection connection = usable(parked.pollLast());
      if (connection != null) {
        return connection;
      }
    }
    return new Connection(bootstrap, origin);
  }

  Connection forWrite(Origin origin) {
    Connection spare = usable(spares.remove(origin));
    return spare != null ? spare : new Connection(bootstrap, origin);
  }

  void giveBack(Origin origin, Connection connection) {
    idle.computeIfAbsent(origin, _ -> new ArrayDeque<>())
        .addLast(new Parked(connection, clock.getAsLong() + MAX_IDLE_MILLIS));
    makeWayIfStuck(origin);
    sweepSoon();
  }

  void warm(Origin origin) {
    // Plain loopback has no round trip to save.
    if (origin.tls() != null || !origin.address().isLoopback()) {
      warmUntil.put(origin, clock.getAsLong() + WARM_FOR_MILLIS);
      openSpare(origin);
      sweepSoon();
    }
  }

  private void makeWayIfStuck(Origin origin) {
    Deque<Parked> parked = idle.get(origin);
    if (parked != null && backlogs.hasStuckWrite(origin, clock.getAsLong())) {
      for (Parked each : parked) {
        // With a reset. An ordinary close of every read's connection would use up our ports.
        each.connection().dropUnsentOnClose(true);
        each.connection().close();
      }
      parked.clear();
    }
  }

  private void openSpare(Origin origin) {
    spares.computeIfAbsent(
        origin,
        _ -> new Parked(new Connection(bootstrap, origin), clock.getAsLong() + MAX_SPARE_MILLIS));
  }

  private @Nullable Connection usable(@Nullable Parked parked) {
    return parked == null || expire(parked) || parked.connection().isClosed()
        ? null
        : parked.connection();
  }

  private boolean expire(Parked parked) {
    boolean expired = clock.getAsLong() > parked.until();
    if (expired) {
      parked.connection().close();
    }
    return expired;
  }

  private void sweepSoon() {
    if (!sweeping) {
      sweeping = true;
      loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void sweep() {
    sweeping = false;
    idle.keySet().forEach(this::makeWayIfStuck);
    for (Deque<Parked> parked : idle.values()) {
      while (!parked.isEmpty() && expire(parked.getFirst())) {
        parked.removeFirst();
      }
    }
    idle.values().removeIf(Deque::isEmpty);
    spares.values().removeIf(this::expire);
    warmUntil.values().removeIf(until -> clock.getAsLong() > until);
    warmUntil.keySet().forEach(this::openSpare);
    if (!idle.isEmpty() || !spares.isEmpty()) {
      sweepSoon();
    }
  }

  private record Parked(Connection connection, long until) {}
}
