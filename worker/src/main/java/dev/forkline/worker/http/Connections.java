package dev.forkline.worker.http;

import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections that no call holds. A server may close a used connection at any instant, and a
 * write that crossed that close would be in doubt for nothing. So reads reuse connections, and a
 * write takes one that is new. A tool that is out of files accepts no new one until an old one
 * closes, so none is kept while a write is stuck there. Nor is one used again once its name has
 * moved to another address.
 */
final class Connections {
  private static final int CONNECT_MILLIS = 10_000;
  private static final long MAX_IDLE_MILLIS = 15_000;

  /** Below the 2 s after which the least patient common servers close a silent connection. */
  private static final long MAX_SPARE_MILLIS = 1_000;

  private static final long WARM_FOR_MILLIS = 5_000;
  private static final long SWEEP_MILLIS = 250;

  private final Bootstrap bootstrap;
  private final Resolutions resolutions;
  private final LinkLocal linkLocal;
  private final UnacceptedWrites backlogs;
  private final Dials dials;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Map<Origin, Deque<Parked>> idle = new HashMap<>();
  private final Map<Origin, Parked> spares = new HashMap<>();
  private final Map<Origin, Long> warmUntil = new HashMap<>();
  private boolean sweeping;

  Connections(
      Bootstrap bootstrap,
      Resolutions resolutions,
      LinkLocal linkLocal,
      UnacceptedWrites backlogs,
      EventLoop loop,
      LongSupplier clock) {
    this.bootstrap =
        bootstrap
            .clone(loop)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(new Unattended());
    this.resolutions = resolutions;
    this.linkLocal = linkLocal;
    this.backlogs = backlogs;
    this.dials = new Dials(loop, clock, CONNECT_MILLIS);
    this.loop = loop;
    this.clock = clock;
  }

  boolean hasIdle(Origin origin) {
    Deque<Parked> parked = idle.get(origin);
    return parked != null && !parked.isEmpty();
  }

  ToolConnection forRead(Origin origin, List<InetSocketAddress> addresses) {
    Deque<Parked> parked = idle.get(origin);
    while (parked != null && !parked.isEmpty()) {
      ToolConnection connection = usable(parked.pollLast(), addresses);
      if (connection != null) {
        return connection;
      }
    }
    return open(origin, addresses, false);
  }

  ToolConnection forWrite(Origin origin, List<InetSocketAddress> addresses) {
    ToolConnection spare = usable(spares.remove(origin), addresses);
    return spare != null ? spare : open(origin, addresses, true);
  }

  /** A new one that leads through the proxy to the tool itself, even without TLS. */
  ToolConnection tunnel(Origin origin, List<InetSocketAddress> addresses) {
    return open(origin, addresses, true, true);
  }

  void giveBack(Origin origin, ToolConnection connection) {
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

  /** TLS goes through a proxy in a tunnel. Plain HTTP is addressed to the proxy itself. */
  private ToolConnection open(Origin origin, List<InetSocketAddress> addresses, boolean write) {
    return open(origin, addresses, write, origin.proxy() != null && origin.tls() != null);
  }

  private ToolConnection open(
      Origin origin, List<InetSocketAddress> addresses, boolean write, boolean tunnel) {
    Future<Channel> connecting =
        dials.dial(
            origin,
            write,
            () ->
                AddressRace.run(
                    loop,
                    addresses,
                    address ->
                        tunnel ? connectTunnel(origin, address) : bootstrap.connect(address)));
    if (addresses.size() > 1) {
      connecting.addListener(
          _ -> {
            if (connecting.isSuccess()) {
              resolutions.prefer(origin.firstHop(), connecting.getNow().remoteAddress());
            }
          });
    }
    return new ToolConnection(origin, addresses, tunnel, connecting);
  }

  private ChannelFuture connectTunnel(Origin origin, InetSocketAddress address) {
    return bootstrap
        .clone()
        .disableResolver()
        .handler(new Tunnel(requireNonNull(origin.proxy()), address))
        .connect(
            InetSocketAddress.createUnresolved(origin.address().host(), origin.address().port()));
  }

  private void openSpare(Origin origin) {
    var found = resolutions.find(origin.firstHop(), clock.getAsLong() + SWEEP_MILLIS);
    List<InetSocketAddress> addresses =
        found.isSuccess() ? linkLocal.permitted(origin, found.getNow()) : List.of();
    if (!addresses.isEmpty()) {
      spares.computeIfAbsent(
          origin,
          _ -> new Parked(open(origin, addresses, false), clock.getAsLong() + MAX_SPARE_MILLIS));
    }
  }

  private @Nullable ToolConnection usable(
      @Nullable Parked parked, List<InetSocketAddress> addresses) {
    if (parked != null && !parked.connection().leadsTo(addresses)) {
      parked.connection().close();
    }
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
    if (!idle.isEmpty() || !spares.isEmpty() || !warmUntil.isEmpty()) {
      sweepSoon();
    }
  }

  /** Stands in until a channel has won its race, and has a connection to attend to it. */
  @ChannelHandler.Sharable
  private static final class Unattended extends ChannelHandlerAdapter {}

  private record Parked(ToolConnection connection, long until) {}
}
