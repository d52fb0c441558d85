package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.vertx.core.net.TcpConfig;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WatchedTransportTest {
  @Test
  void aConnectionThatAStoppingServerTurnsAwayIsNoError() {
    var bootstrap = new ServerBootstrap();
    new WatchedTransport(ApiLimits.Patience.DEFAULT, () -> 0)
        .configure(new TcpConfig(), false, bootstrap);
    var withNoLoopLeft =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext context, Object accepted) {
            ((Channel) accepted).unsafe().closeForcibly();
          }
        };
    var server = new EmbeddedChannel(bootstrap.config().handler(), withNoLoopLeft);

    assertThatCode(() -> server.writeInbound(new NioSocketChannel())).doesNotThrowAnyException();
  }

  @Test
  void whileTheLoopsAreBehindTheNextConnectionWaitsAsLongAsTheyDo() {
    var lag = new AtomicLong();
    var bootstrap = new ServerBootstrap();
    new WatchedTransport(ApiLimits.Patience.DEFAULT, lag::get)
        .configure(new TcpConfig(), false, bootstrap);
    var server = new EmbeddedChannel(bootstrap.config().handler());
    server.freezeTime();

    server.writeInbound(new EmbeddedChannel());
    assertThat(server.config().isAutoRead()).isTrue();

    lag.set(300);
    server.writeInbound(new EmbeddedChannel());
    server.advanceTimeBy(299, TimeUnit.MILLISECONDS);
    server.runScheduledPendingTasks();
    assertThat(server.config().isAutoRead()).isFalse();

    server.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    server.runScheduledPendingTasks();
    assertThat(server.config().isAutoRead()).isTrue();
  }
}
