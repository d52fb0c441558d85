package dev.forkline.api.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.room.MemoryShare;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.vertx.core.http.Http1ServerConfig;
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
  private static final long MAX_SOCKETS =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
              .getMaxFileDescriptorCount()
          * 3
          / 4;

  /** About what an idle connection takes. */
  private static final long CONNECTION_BYTES = 5 << 10;

  private static final long TLS_CONNECTION_BYTES = 11 << 10;

  private static final Http1ServerConfig HTTP1 =
      new Http1ServerConfig()
          .setMaxHeaderSize(ApiLimits.MAX_HEADER_BYTES)
          .setMaxInitialLineLength(ApiLimits.MAX_URL_BYTES);

  private final ApiLimits.Patience patience;
  private final UnreadAnswers backlog;
  private final MemoryShare memory;
  private final long bytesEach;
  private final AtomicInteger connections = new AtomicInteger();

  WatchedTransport(ApiLimits.Patience patience, ApiLimits.Memory memory, boolean tls) {
    bytesEach = tls ? TLS_CONNECTION_BYTES : CONNECTION_BYTES;
    this.memory = memory.connections();
    backlog = new UnreadAnswers(memory.unread());
    this.patience = patience;
  }

  @Override
  public void configure(TcpConfig config, boolean domainSocket, ServerBootstrap bootstrap) {
    super.configure(config, domainSocket, bootstrap);
    bootstrap.childOption(ChannelOption.RECVBUF_ALLOCATOR, new ReadPortions(System::nanoTime));
    // Each time that a connection fills or empties, HTTP/2 visits all its open streams.
    bootstrap.childOption(
        ChannelOption.WRITE_BUFFER_WATER_MARK,
        new WriteBufferWaterMark(AnswerPlan.INLINE_BYTES, 2 * AnswerPlan.INLINE_BYTES));
    bootstrap.handler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel listener) {
            listener
                .pipeline()
                .addFirst(new ConnectionQueue(WatchedTransport.this::freePlaces), new Watcher());
          }
        });
  }

  private final class Watcher extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      var channel = (Channel) accepted;
      var watch = ConnectionWatch.attach(channel, patience, backlog);
      // The guard must stand right before Vert.x, with nothing between that keeps bytes back.
      channel
          .pipeline()
          .addFirst(watch.input())
          .addLast(new UpgradeGuard(new MeteredDecoder(HTTP1, watch.account())));
      context.fireChannelRead(channel); // Gives it its event loop.
      if (!channel.isOpen()) {
        return; // A server that is stopping closes it instead.
      }
      watch.start();
      count(1);
      channel.closeFuture().addListener(_ -> count(-1));
    }
  }

  private long freePlaces() {
    return Math.min(MAX_SOCKETS - connections.get(), memory.freeBytes() / bytesEach);
  }

  private void count(int change) {
    connections.addAndGet(change);
    memory.add(change * bytesEach);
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
