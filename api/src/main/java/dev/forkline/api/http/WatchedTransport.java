package dev.forkline.api.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sees each connection as it is accepted. Vert.x itself reports one only after its first request's
 * headers, which a slow client never finishes. It also keeps a crowd of connections from swamping
 * the loops.
 */
final class WatchedTransport extends NioTransport implements Transport {
  /** The rest is left to the log and the store, which cannot do without. */
  private static final long MAX_CONNECTIONS =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount()
          * 3
          / 4;

  /** A hundred submissions or so. Netty's own bound lets one connection keep a loop for seconds. */
  private static final int READ_BYTES_PER_TURN = 16 << 10;

  private static final long HARMLESS_LAG_MILLIS = 50;
  private static final long LONGEST_PAUSE_MILLIS = 500;

  private final ApiLimits.Patience patience;
  private final LongSupplier lagMillis;
  private final AtomicInteger connections = new AtomicInteger();

  WatchedTransport(ApiLimits.Patience patience, LongSupplier lagMillis) {
    this.patience = patience;
    this.lagMillis = lagMillis;
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    // One connection at a time, so that a pause takes effect at once.
    bootstrap.option(ChannelOption.RECVBUF_ALLOCATOR, new ServerChannelRecvByteBufAllocator());
    bootstrap.childOption(
        ChannelOption.RECVBUF_ALLOCATOR,
        new FixedRecvByteBufAllocator(READ_BYTES_PER_TURN).maxMessagesPerRead(1));
    bootstrap.handler(
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object accepted) {
            var channel = (Channel) accepted;
            if (connections.get() >= MAX_CONNECTIONS) {
              channel.unsafe().closeForcibly(); // It has no event loop yet to close it in order.
              return;
            }
            var watch = ConnectionWatch.attach(channel, patience);
            context.fireChannelRead(channel); // Gives it its event loop.
            if (!channel.isOpen()) {
              return; // A server that is stopping closes it instead.
            }
            watch.start();
            connections.incrementAndGet();
            channel.closeFuture().addListener(_ -> connections.decrementAndGet());
            pauseIfBehind(context.channel());
          }
        });
  }

  /**
   * A new connection brings a handshake, and often a crowd of requests that its client has given up
   * on another. Taken all at once, they make every client give up again. In the kernel's queue they
   * cost nothing.
   */
  private void pauseIfBehind(Channel listener) {
    long lag = lagMillis.getAsLong();
    if (lag > HARMLESS_LAG_MILLIS) {
      listener.config().setAutoRead(false);
      listener
          .eventLoop()
          .schedule(
              () -> listener.config().setAutoRead(true),
              Math.min(lag, LONGEST_PAUSE_MILLIS),
              TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public String name() {
    return "nio";
  }

  @Override
  public boolean available() {
    return true;
  }

  @Override
  public @Nullable Throwable unavailabilityCause() {
    return null;
  }

  @Override
  public NioTransport implementation() {
    return this;
  }
}
