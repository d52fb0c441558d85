package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.vertx.core.net.TcpConfig;
import org.junit.jupiter.api.Test;

class WatchedTransportTest {
  @Test
  void aConnectionThatAStoppingServerTurnsAwayIsNoError() {
    var bootstrap = new ServerBootstrap();
    new WatchedTransport(ApiLimits.Patience.DEFAULT, ApiLimits.Memory.DEFAULT, false)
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
}
