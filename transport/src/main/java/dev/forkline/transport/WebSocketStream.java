package dev.forkline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.MessageToMessageCodec;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;

/**
 * Carries a link's bytes in a WebSocket's binary frames, whose boundaries mean nothing. Its pings
 * are the receipts of a {@link LineWindow}, since any peer answers those.
 */
final class WebSocketStream extends MessageToMessageCodec<WebSocketFrame, ByteBuf> {
  /** A decoder holds a whole frame, and some load balancers pass no larger ones. */
  static final int FRAME_BYTES = 16 << 10;

  private static final int RECEIPT_BYTES = 2 * Long.BYTES;

  final LineWindow window = new LineWindow();
  private long frames;

  /**
   * Belongs before TLS and the WebSocket's decoder, which hold bytes back until a record or a frame
   * is whole. On a slow line that takes longer than a link may be silent.
   */
  ChannelHandler progressWatcher() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        long before = frames;
        context.fireChannelRead(bytes);
        // A whole frame speaks for itself, and a ping may be only a balancer's.
        if (frames == before) {
          context.fireUserEventTriggered(Frames.PROGRESS);
        }
      }
    };
  }

  @Override
  protected void encode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) {
    long now = System.nanoTime();
    boolean asks = window.sent(bytes.readableBytes(), now);
    do {
      int length = Math.min(bytes.readableBytes(), FRAME_BYTES);
      out.add(new BinaryWebSocketFrame(bytes.readRetainedSlice(length)));
    } while (bytes.isReadable());
    if (asks) {
      LineWindow.Receipt receipt = window.ask(now);
      out.add(
          new PingWebSocketFrame(Unpooled.copyLong(receipt.sentBytes(), receipt.askedAtNanos())));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, WebSocketFrame frame, List<Object> out) {
    frames++;
    switch (frame) {
      case BinaryWebSocketFrame _, ContinuationWebSocketFrame _ ->
          out.add(frame.content().retain());
      case PingWebSocketFrame _ when context.channel().isWritable() ->
          context.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
      case PongWebSocketFrame _ when frame.content().readableBytes() == RECEIPT_BYTES -> {
        ByteBuf receipt = frame.content();
        window.received(
            new LineWindow.Receipt(receipt.readLong(), receipt.readLong()), System.nanoTime());
        context.fireChannelWritabilityChanged();
      }
      case PingWebSocketFrame _, PongWebSocketFrame _ -> {}
      default -> context.close();
    }
  }
}
