package dev.forkline.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.OrderUnpacker;
import dev.forkline.core.worker.Uplink;
import dev.forkline.transport.Link;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.WorkerToken;
import dev.forkline.transport.config.PoolConfig;
import dev.forkline.worker.http.Proxies;
import dev.forkline.worker.pool.GatewayDialer;
import io.netty.channel.EventLoop;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Holds a pool's token, and says on a real link whatever a test tells it to. */
final class Impostor implements Link.Handler, AutoCloseable {
  final List<ToWorker> orders = new CopyOnWriteArrayList<>();
  final AtomicInteger closings = new AtomicInteger();
  private final Network network;
  private OrderUnpacker unpacker = new OrderUnpacker();
  private volatile @Nullable Link link;
  private volatile boolean silent;

  Impostor(int apiPort, String token, int format) {
    network = new Network(new Peer("w0", NodeRole.WORKER, "", "1", format), token, null, 1);
    EventLoop loop = network.bootstrap().config().group().next();
    var config =
        new PoolConfig(
            List.of(URI.create("http://127.0.0.1:" + apiPort)), null, List.of(), Map.of());
    new GatewayDialer(network, loop, config, WorkerToken.parse(token), new Proxies(Map.of()), this)
        .start();
    loop.scheduleAtFixedRate(this::beat, 0, Uplink.HEARTBEAT_MILLIS, MILLISECONDS);
  }

  /** Waits for an open link. */
  Link link() {
    Rig.until(() -> link != null && link.isOpen());
    return requireNonNull(link);
  }

  <T extends ToWorker> T awaitOrder(Class<T> type) {
    Rig.until(() -> orders.stream().anyMatch(type::isInstance));
    return orders.stream().filter(type::isInstance).map(type::cast).toList().getLast();
  }

  void report(FromWorker report) {
    link().send(Codec.encode(new Uplink.Report(report)));
  }

  /** As if its site were cut off, it says no more. It still takes note of orders. */
  void fallSilent() {
    silent = true;
  }

  private void beat() {
    if (!silent && link != null) {
      link.send(Codec.encode(new Uplink.Heartbeat(1, false, 0, null)));
    }
  }

  @Override
  public void opened(Link opened) {
    unpacker = new OrderUnpacker();
    link = opened;
    beat();
  }

  @Override
  public void received(Link from, byte[] message) {
    switch (Codec.decode(message, Downlink.class)) {
      case Downlink.Packed packed -> take(unpacker.unpack(packed));
      case Downlink.Order(var order) -> take(order);
      case Downlink.Echo(boolean asks) when asks -> beat();
      default -> {}
    }
  }

  /** It is ready for any write, and notes only its release. */
  private void take(ToWorker order) {
    if (!(order instanceof ToWorker.StageWrite(var staged, _))) {
      orders.add(requireNonNullElse(order.released(), order));
    } else if (!silent) {
      requireNonNull(link)
          .send(Codec.encode(new Uplink.Report(new FromWorker.Ready(staged.id())), Formats.SIXTH));
    }
  }

  @Override
  public void closed(Link closed) {
    closings.incrementAndGet();
  }

  @Override
  public void close() {
    network.close();
  }
}
