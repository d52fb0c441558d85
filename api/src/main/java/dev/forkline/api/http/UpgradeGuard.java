package dev.forkline.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Keeps a request with {@code Expect} on HTTP/1.1. Vert.x would switch to HTTP/2 before it asks for
 * the body, which the client then never sends.
 */
final class UpgradeGuard extends ChannelInboundHandlerAdapter {
  private static final String VERTX_UPGRADER = "h2c";

  /** Enough for Vert.x to tell the protocol and set up its handlers, and less than a request. */
  private static final int TELLING_BYTES = 4;

  @Override
  public void channelRead(ChannelHandlerContext context, Object first) {
    var bytes = (ByteBuf) first;
    context.fireChannelRead(
        bytes.readRetainedSlice(Math.min(TELLING_BYTES, bytes.readableBytes())));
    if (context.pipeline().get(VERTX_UPGRADER) != null) {
      context.pipeline().addBefore(VERTX_UPGRADER, null, new HeaderCheck());
    }
    context.fireChannelRead(bytes);
    if (!context.isRemoved()) {
      context.pipeline().remove(this);
    }
  }

  private static final class HeaderCheck extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request
          && request.headers().contains(HttpHeaderNames.EXPECT)) {
        request.headers().remove(HttpHeaderNames.UPGRADE);
      }
      context.fireChannelRead(message);
    }
  }
}
