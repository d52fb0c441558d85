package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.room.MemoryShare;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ConnectionWatchTest {
  /** GET, http and /, by their places in HPACK's table. */
  private static final byte[] SHORTEST_REQUEST = {(byte) 0x82, (byte) 0x86, (byte) 0x84};

  private static final int END_HEADERS = 4;

  @Test
  void aConnectionThatIsCutOffOpensNoMoreStreamsFromWhatItHasRead() {
    var channel = new EmbeddedChannel();
    var watch =
        ConnectionWatch.attach(
            channel,
            ApiLimits.Patience.DEFAULT,
            new UnreadAnswers(MemoryShare.fixed(20 * UnreadAnswers.STREAM_BYTES)));
    var streams = new AtomicInteger();
    var holder =
        new SimpleChannelInboundHandler<Http2HeadersFrame>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, Http2HeadersFrame headers) {
            streams.incrementAndGet();
            var _ = watch.account().hold(0);
          }
        };
    channel.pipeline().addLast(watch.input(), Http2FrameCodecBuilder.forServer().build(), holder);
    ByteBuf read = Unpooled.buffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    read.writeMedium(0).writeByte(Http2FrameTypes.SETTINGS).writeByte(0).writeInt(0);
    for (int stream = 1; stream < 2_000; stream += 2) {
      read.writeMedium(SHORTEST_REQUEST.length).writeByte(Http2FrameTypes.HEADERS);
      read.writeByte(END_HEADERS).writeInt(stream).writeBytes(SHORTEST_REQUEST);
    }

    channel.writeOneInbound(read);

    assertThat(channel.isOpen()).isFalse();
    assertThat(streams.get()).isBetween(10, 20);
  }
}
