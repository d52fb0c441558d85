package dev.forkline.worker.pool;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.Destination;
import dev.forkline.transport.Address;
import dev.forkline.transport.AddressTurns;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.Peer;
import dev.forkline.transport.PoolSocket;
import dev.forkline.transport.ServerNames;
import dev.forkline.transport.WorkerToken;
import dev.forkline.transport.certs.Authorities;
import dev.forkline.transport.config.PoolConfig;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.http.Tunnel;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one link open, to whichever of the API's addresses answers. Only its loop uses it. */
public final class GatewayDialer {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayDialer.class);
  private static final long FIRST_PAUSE_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 1_000;
  private static final long REFUSED_PAUSE_MILLIS = 10_000;

  /** A paused coordinator accepts connections, and open writes wait for this worker meanwhile. */
  private static final long FIRST_PATIENCE_MILLIS = 2_000;

  private static final long LONGEST_PATIENCE_MILLIS = 10_000;
  private static final long SILENT_BEATS = Uplink.POOL_SILENCE_MILLIS / Uplink.HEARTBEAT_MILLIS;

  /** A heartbeat waits behind all that the kernel has taken. */
  private static final int SEND_BUFFER_BYTES = 192 << 10;

  private final Bootstrap bootstrap;
  private final EventLoop loop;
  private final List<URI> addresses;
  private final Supplier<SslContext> tls;
  private final Proxies proxies;
  private final Peer self;
  private final WorkerToken token;
  private final Link.Handler handler;
  private int turn = ThreadLocalRandom.current().nextInt();
  private int failures;

  /** How long the last dial took that got its WebSocket. */
  private long lastDialMillis;

  private final Map<URI, String> lastTroubles = new HashMap<>();
  private final Map<URI, AddressTurns> turns = new HashMap<>();
  private final Map<URI, AddressTurns> tunnelTurns = new HashMap<>();
  private final Map<URI, List<SocketAddress>> tunnelEnds = new HashMap<>();
  private @Nullable Link link;
  private int unansweredBeats;
  private long beatDueAt;

  public GatewayDialer(
      Network network,
      EventLoop loop,
      PoolConfig config,
      WorkerToken token,
      Proxies proxies,
      Link.Handler handler) {
    bootstrap = network.bootstrap().clone(loop).option(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    this.loop = loop;
    addresses = config.connect();
    Path ca = config.ca();
    tls = ca == null ? Suppliers.memoize(Authorities::dialByTheSystems) : Authorities.dialBy(ca);
    this.proxies = proxies;
    self = network.self();
    this.token = token;
    this.handler = handler;
    if (config.ca() != null) {
      var _ = tls.get();
    }
  }

  public void start() {
    loop.execute(this::dial);
  }

  /** Takes note of the link that the handler was given, and returns the one to send on. */
  public Link opened(Link opened) {
    link = opened;
    unansweredBeats = 0;
    beatDueAt = 0;
    return new GatewayLink(opened);
  }

  public void heard() {
    unansweredBeats = 0;
  }

  /**
   * Called at each of the worker's beats, which are counted so that its own pause is not blamed on
   * the gateway. Returns whether to send this one.
   */
  public boolean beats(boolean busy, long now) {
    boolean due = busy || now >= beatDueAt;
    if (due) {
      beatDueAt = busy ? now : now + Uplink.IDLE_HEARTBEAT_MILLIS - Uplink.HEARTBEAT_MILLIS / 2;
    }
    if ((due || unansweredBeats > 0) && ++unansweredBeats > SILENT_BEATS && link != null) {
      link.close();
      link = null;
    }
    return due;
  }

  private void dial() {
    URI api = addresses.get(Math.floorMod(turn++, addresses.size()));
    Destination to = Destination.of(api);
    try {
      Proxies.Proxy proxy = proxies.proxyFor(new Address(to.host(), to.port()), to.tls());
      if (proxy == null) {
        lookUp(api, "", new Address(to.host(), to.port()), found -> connect(api, found, null));
      } else {
        connectThrough(api, proxy);
      }
    } catch (IOException e) {
      redial(api, String.valueOf(e.getMessage()), false);
    }
  }

  private void connectThrough(URI api, Proxies.Proxy proxy) {
    lookUp(
        api,
        "its proxy ",
        proxy.address(),
        found -> connect(api, endOfTunnel(api), new Tunnel(proxy, found)));
  }

  /**
   * A proxy takes a name's first address that accepts, as a hung coordinator's does. So after a
   * failure, each address gets its turn too. Many sites cannot look them up, so nothing waits for
   * that.
   */
  private SocketAddress endOfTunnel(URI api) {
    Destination to = Destination.of(api);
    var name = InetSocketAddress.createUnresolved(to.host(), to.port());
    var found = bootstrap.config().resolver().getResolver(loop).resolveAll(name);
    found.addListener(
        _ -> {
          if (found.isSuccess()) {
            var ends = new ArrayList<SocketAddress>();
            for (SocketAddress each : found.getNow()) {
              String number = NetUtil.toAddressString(((InetSocketAddress) each).getAddress());
              ends.add(InetSocketAddress.createUnresolved(number, to.port()));
            }
            ends.add(name);
            tunnelEnds.put(api, ends.size() > 2 ? ends : List.of(name));
          }
        });
    return failures <= addresses.size()
        ? name
        : tunnelTurns
            .computeIfAbsent(api, _ -> new AddressTurns())
            .next(tunnelEnds.getOrDefault(api, List.of(name)));
  }

  private void lookUp(URI api, String whose, Address name, Consumer<SocketAddress> dial) {
    var named = InetSocketAddress.createUnresolved(name.host(), name.port());
    var found = bootstrap.config().resolver().getResolver(loop).resolveAll(named);
    found.addListener(
        _ -> {
          if (found.isSuccess()) {
            dial.accept(turns.computeIfAbsent(api, _ -> new AddressTurns()).next(found.getNow()));
          } else {
            redial(api, whose + found.cause().getMessage(), false);
          }
        });
  }

  private void connect(URI api, SocketAddress address, @Nullable Tunnel tunnel) {
    Destination to = Destination.of(api);
    Stopwatch time = Stopwatch.createStarted();
    var request =
        new LinkRequest(
            api,
            token.hash(),
            socket -> {
              lastDialMillis = time.elapsed().toMillis();
              PoolSocket.greet(socket, self, token, handler);
            });
    var setUp =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            if (tunnel != null) {
              channel.pipeline().addLast(tunnel);
            }
            if (to.tls()) {
              channel
                  .pipeline()
                  .addLast(
                      ServerNames.handler(
                          tls.get(), channel.alloc(), new Address(to.host(), to.port())));
            }
            request.addTo(channel.pipeline());
          }
        };
    Bootstrap dialling = bootstrap.clone().handler(setUp);
    ChannelFuture connecting =
        (tunnel == null ? dialling : dialling.disableResolver()).connect(address);
    Channel channel = connecting.channel();
    Runnable giveUp =
        () -> {
          if (request.trouble() != null) {
            channel.close();
          }
        };
    loop.schedule(giveUp, patienceMillis(), MILLISECONDS);
    connecting.addListener(
        _ -> {
          if (!connecting.isSuccess()) {
            request.fail(connecting.cause());
          }
          channel.closeFuture().addListener(_ -> ended(api, channel, request));
        });
  }

  /** It grows, so that a slow proxy is waited for in the end, and at once the next time. */
  private long patienceMillis() {
    long grown = FIRST_PATIENCE_MILLIS * (1 + failures / 4);
    return Math.min(Math.max(grown, lastDialMillis * 3 / 2), LONGEST_PATIENCE_MILLIS);
  }

  private void ended(URI api, Channel channel, LinkRequest request) {
    String trouble = request.trouble() != null ? request.trouble() : PoolSocket.troubleOf(channel);
    if (trouble == null) {
      failures = 0;
      lastTroubles.clear();
    }
    redial(api, trouble == null ? "the link closed" : trouble, request.wasTokenRefused());
  }

  private void redial(URI api, String trouble, boolean tokenRefused) {
    if (loop.isShuttingDown()) {
      return;
    }
    if (!trouble.equals(lastTroubles.put(api, trouble))) {
      LOG.info("No link to {}: {}. Dialling again.", api, trouble);
    }
    long longest = tokenRefused ? REFUSED_PAUSE_MILLIS : LONGEST_PAUSE_MILLIS;
    long pause =
        Math.min(FIRST_PAUSE_MILLIS << Math.min(failures++ / addresses.size(), 10), longest);
    loop.schedule(this::dial, ThreadLocalRandom.current().nextLong(pause / 2, pause), MILLISECONDS);
  }
}
