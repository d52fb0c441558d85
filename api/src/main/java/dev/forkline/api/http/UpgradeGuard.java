package dev.forkline.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.ssl.SslHandler;

/**
 * Amends the handlers that Vert.x sets up for HTTP/1, before they have seen a request. It puts in
 * our decoder, and keeps a request with {@code Expect} on HTTP/1.1. Vert.x would switch to HTTP/2
 * before it asks for the body, which the client then never sends.
 */
final class UpgradeGuard extends ChannelInboundHandlerAdapter {
  private static final String VERTX_DECODER = "httpDecoder";
  private static final String VERTX_UPGRADER = "h2c";

  /** Vert.x has told the protocol by the end of HTTP/2's preface. */
  private static final int TELLING_BYTES = 24;

  private final ChannelHandler decoder;
  private final boolean behindTls;
  private int told;

  UpgradeGuard(ChannelHandler decoder) {
    this(decoder, false);
  }

  private UpgradeGuard(ChannelHandler decoder, boolean behindTls) {
    this.decoder = decoder;
    this.behindTls = behindTls;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object first) {
    var bytes = (ByteBuf) first;
    ChannelPipeline pipeline = context.pipeline();
    ChannelHandlerContext tls = behindTls ? null : pipeline.context(SslHandler.class);
    if (tls != null) {
      pipeline.addAfter(tls.name(), null, new UpgradeGuard(decoder, true));
    }
    while (tls == null && pipeline.get(VERTX_DECODER) == null && told < TELLING_BYTES) {
      if (!bytes.isReadable()) {
        bytes.release();
        return;
      }
      told++;
      context.fireChannelRead(bytes.readRetainedSlice(1));
    }
    if (pipeline.get(VERTX_UPGRADER) != null) {
      pipeline.addBefore(VERTX_UPGRADER, null, new HeaderCheck());
    }
    if (pipeline.get(VERTX_DECODER) != null) {
      pipeline.replace(VERTX_DECODER, VERTX_DECODER, decoder);
    }
    context.fireChannelRead(bytes);
    if (!context.isRemoved()) {
      pipeline.remove(this);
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
