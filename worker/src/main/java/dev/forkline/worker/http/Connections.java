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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections that no call holds. A server may close a used connection at any instant, and a
 * write that crossed that close would be in doubt for nothing. So reads reuse connections, and a
 * write takes one that is new, unless it could be sent again. A tool that is out of files accepts
 * no new one until an old one closes, so none is kept while a write is stuck there. Nor is one used
 * again once its name has moved to another address.
 */
final class Connections {
  private static final int CONNECT_MILLIS = 10_000;
  private static final long WARM_FOR_MILLIS = 5_000;
  private static final long SWEEP_MILLIS = 250;

  private final Bootstrap bootstrap;
  private final HostLookups lookups;
  private final LinkLocal linkLocal;
  private final UnacceptedWrites backlogs;
  private final LocalPorts ports;
  private final Dials dials;
  private final EventLoop loop;
  private final LongSupplier clock;
  private final Map<Origin, IdleConnections> idle = new HashMap<>();
  private final Map<Origin, Spare> spares = new HashMap<>();
  private final Map<Origin, Long> warmUntil = new HashMap<>();
  private boolean sweeping;

  Connections(
      Bootstrap bootstrap,
      HostLookups lookups,
      LinkLocal linkLocal,
      UnacceptedWrites backlogs,
      LocalPorts ports,
      EventLoop loop,
      LongSupplier clock) {
    this.bootstrap =
        bootstrap
            .clone(loop)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(new Unattended());
    this.lookups = lookups;
    this.linkLocal = linkLocal;
    this.backlogs = backlogs;
    this.ports = ports;
    this.dials = new Dials(loop, clock, CONNECT_MILLIS);
    this.loop = loop;
    this.clock = clock;
  }

  boolean hasIdle(Origin origin) {
    IdleConnections parked = idle.get(origin);
    return parked != null && parked.hasAny();
  }

  ToolConnection forRead(Origin origin, List<InetSocketAddress> addresses) {
    IdleConnections parked = idle.get(origin);
    ToolConnection used = parked == null ? null : parked.take(addresses, clock.getAsLong());
    return used != null ? used : open(origin, addresses, false);
  }

  ToolConnection forWrite(Origin origin, List<InetSocketAddress> addresses, boolean mayBeUsed) {
    IdleConnections parked = mayBeUsed ? idle.get(origin) : null;
    ToolConnection used = parked == null ? null : parked.takeSafe(addresses, clock.getAsLong());
    if (used != null) {
      return used;
    }
    ToolConnection spare = usable(spares.remove(origin), addresses);
    return spare != null ? spare : open(origin, addresses, true);
  }

  /** A new one that leads through the proxy to the tool itself, even without TLS. */
  ToolConnection tunnel(Origin origin, List<InetSocketAddress> addresses) {
    return open(origin, addresses, true, true);
  }

  void giveBack(Origin origin, ToolConnection connection) {
    long now = clock.getAsLong();
    IdleConnections parked = idle.get(origin);
    if (parked == null) {
      parked = new IdleConnections(now);
      idle.put(origin, parked);
    }
    parked.add(connection, now);
    makeWayIfStuck(origin, parked);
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

  private void makeWayIfStuck(Origin origin, IdleConnections parked) {
    if (backlogs.hasStuckWrite(origin, clock.getAsLong())) {
      parked.resetAll();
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
            () -> AddressRace.run(loop, addresses, address -> connect(origin, address, tunnel)));
    if (addresses.size() > 1) {
      connecting.addListener(
          _ -> {
            if (connecting.isSuccess()) {
              lookups.prefer(origin.firstHop(), connecting.getNow().remoteAddress());
            }
          });
    }
    return new ToolConnection(origin, addresses, tunnel, connecting, loop, clock);
  }

  private ChannelFuture connect(Origin origin, InetSocketAddress address, boolean tunnel) {
    ChannelFuture later = tunnel ? connectTunnel(origin, address) : bootstrap.connect(address);
    ports.prepare(later.channel()); // A bootstrap connects in a task of its own.
    return later;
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
    var found = lookups.find(origin.firstHop(), clock.getAsLong() + SWEEP_MILLIS);
    List<InetSocketAddress> addresses =
        found.isSuccess() ? linkLocal.permitted(origin, found.getNow()) : List.of();
    if (!addresses.isEmpty()) {
      spares.computeIfAbsent(
          origin,
          _ ->
              new Spare(
                  open(origin, addresses, false),
                  clock.getAsLong() + IdleConnections.SAFE_IDLE_MILLIS));
    }
  }

  private @Nullable ToolConnection usable(
      @Nullable Spare spare, List<InetSocketAddress> addresses) {
    if (spare != null && !spare.connection().leadsTo(addresses)) {
      spare.connection().close();
    }
    return spare == null || expire(spare) || spare.connection().isClosed()
        ? null
        : spare.connection();
  }

  private boolean expire(Spare spare) {
    boolean expired = clock.getAsLong() > spare.until();
    if (expired) {
      spare.connection().close();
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
    long now = clock.getAsLong();
    idle.forEach(this::makeWayIfStuck);
    idle.values().forEach(parked -> parked.closeExpired(now, ports));
    idle.values().removeIf(parked -> parked.isDisused(now));
    spares.values().removeIf(this::expire);
    warmUntil.values().removeIf(until -> now > until);
    warmUntil.keySet().forEach(this::openSpare);
    if (!idle.isEmpty() || !spares.isEmpty() || !warmUntil.isEmpty()) {
      sweepSoon();
    }
  }

  /** Stands in until a channel has won its race, and has a connection to attend to it. */
  @ChannelHandler.Sharable
  private static final class Unattended extends ChannelHandlerAdapter {}

  private record Spare(ToolConnection connection, long until) {}
}
