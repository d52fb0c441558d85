package dev.forkline.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.vertx.core.net.TcpConfig;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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

  @Test
  void aConnectionThatHasWaitedTooLongIsMeteredLikeAnyOther() {
    var bootstrap = new ServerBootstrap();
    new WatchedTransport(ApiLimits.Patience.DEFAULT, ApiLimits.Memory.DEFAULT, false)
        .configure(new TcpConfig(), false, bootstrap);
    var server = new EmbeddedChannel(bootstrap.config().handler());
    server.freezeTime();
    List<EmbeddedChannel> clients = Stream.generate(EmbeddedChannel::new).limit(10).toList();
    server.writeInbound(clients.toArray());
    assertThat(server.inboundMessages()).hasSizeLessThan(clients.size());
    server.advanceTimeBy(ConnectionQueue.OVERDUE_MILLIS, TimeUnit.MILLISECONDS);
    server.runPendingTasks();

    for (EmbeddedChannel client : clients) {
      client.pipeline().addLast(new TellsTheProtocol());
      client.writeInbound(Unpooled.copiedBuffer("GET /healthz HTTP/1.1\r\nHost: a\r\n", US_ASCII));
      client.runPendingTasks();

      assertThat(client.pipeline().get("httpDecoder")).isInstanceOf(MeteredDecoder.class);
    }
  }

  /** Like Vert.x, it sets up a decoder only once it has seen the first bytes. */
  private static final class TellsTheProtocol extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.pipeline().replace(this, "httpDecoder", new HttpRequestDecoder());
      context.fireChannelRead(bytes);
    }
  }
}
