package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class WebSocketStreamTest {
  private static final byte[] START_OF_A_FULL_FRAME = {(byte) 0x82, 126, 0x40, 0};
  private static final byte[] PING = {(byte) 0x89, 0};

  private final List<Object> events = new ArrayList<>();

  @AutoClose("finishAndReleaseAll")
  private final EmbeddedChannel channel = new EmbeddedChannel();

  WebSocketStreamTest() {
    var stream = new WebSocketStream();
    channel
        .pipeline()
        .addLast(
            stream.progressWatcher(),
            new WebSocket13FrameDecoder(false, false, PoolSocket.MAX_WEBSOCKET_FRAME_BYTES),
            stream,
            new ChannelInboundHandlerAdapter() {
              @Override
              public void userEventTriggered(ChannelHandlerContext context, Object event) {
                events.add(event);
              }
            });
  }

  @Test
  void eachPartOfAFrameShowsThatTheLineMoves() {
    channel.writeInbound(Unpooled.wrappedBuffer(START_OF_A_FULL_FRAME, new byte[1_400]));
    channel.writeInbound(Unpooled.wrappedBuffer(new byte[1_400]));

    assertThat(channel.inboundMessages()).isEmpty();
    assertThat(events).containsExactly(Frames.PROGRESS, Frames.PROGRESS);
  }

  @Test
  void aPingDoesNot() {
    channel.writeInbound(Unpooled.wrappedBuffer(PING));

    assertThat(events).isEmpty();
  }
}
