package dev.forkline.api.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayList;
import java.util.List;

/** Keeps a connection's first bytes back until the next read has shown that its client is there. */
final class HangUpCheck extends ChannelInboundHandlerAdapter {
  private final List<Object> kept = new ArrayList<>();

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (kept.isEmpty()) {
      ConnectionQueue.afterNextTurn(context.channel().eventLoop(), () -> decide(context));
    }
    kept.add(bytes);
  }

  private void decide(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.pipeline().remove(this);
      // From the pipeline's head, whose meter must see what the decoders keep of them.
      kept.forEach(context.pipeline()::fireChannelRead);
      context.pipeline().fireChannelReadComplete();
    } else {
      kept.forEach(ReferenceCountUtil::release);
    }
  }
}
