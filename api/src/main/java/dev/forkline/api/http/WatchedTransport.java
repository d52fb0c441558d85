package dev.forkline.api.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.net.TcpConfig;
import io.vertx.core.transport.Transport;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sees each connection as it is accepted. Vert.x itself reports one only after its first request's
 * headers, which a slow client never finishes.
 */
final class WatchedTransport extends NioTransport implements Transport {
  /** The rest is left to the log and the store, which cannot do without. */
  private static final long MAX_CONNECTIONS =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount()
          * 3
          / 4;

  private final ApiLimits.Patience patience;
  private final AtomicInteger connections = new AtomicInteger();

  private final java.util.function.LongSupplier lagMillis;
  WatchedTransport(ApiLimits.Patience patience, java.util.function.LongSupplier lagMillis) {
    this.lagMillis = lagMillis;
    this.patience = patience;
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    if (Boolean.getBoolean("x.accept")) bootstrap.option(io.netty.channel.ChannelOption.RECVBUF_ALLOCATOR, new io.netty.channel.ServerChannelRecvByteBufAllocator()).option(io.netty.channel.ChannelOption.MAX_MESSAGES_PER_READ, 1);
    if (Integer.getInteger("x.read", 0) > 0) bootstrap.childOption(io.netty.channel.ChannelOption.RECVBUF_ALLOCATOR, new io.netty.channel.FixedRecvByteBufAllocator(Integer.getInteger("x.read")).maxMessagesPerRead(1));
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
            if (Boolean.getBoolean("x.accept")) {
              Channel l = context.channel();
              l.config().setAutoRead(false);
              long lag = lagMillis.getAsLong();
              channel.eventLoop().schedule(() -> l.config().setAutoRead(true), lag > 50 ? Math.min(lag, 500) : 0, java.util.concurrent.TimeUnit.MILLISECONDS);
            }
            connections.incrementAndGet();
            channel.closeFuture().addListener(_ -> connections.decrementAndGet());
          }
        });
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
