package dev.forkline.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Counts against a client what it has sent that has not yet become a request or a part of a body.
 * TLS and HTTP/2 keep an unfinished record, frame or block of headers, and ask for no token first.
 * Only the connection's event loop uses it.
 */
final class InputMeter extends ChannelInboundHandlerAdapter {
  /** A handshake takes less, and every connection is counted for that much. */
  private static final int UNCOUNTED_BYTES = 4 << 10;

  /** Those buffers hold no more, so the rest has been dealt with. */
  private static final int MOST_BYTES = 96 << 10;

  private final Backlog.Account account;
  private Runnable giveBack = () -> {};
  private int unfinished;

  InputMeter(Backlog.Account account) {
    this.account = account;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    unfinished = Math.min(unfinished + ((ByteBuf) bytes).readableBytes(), MOST_BYTES);
    context.fireChannelRead(bytes);
    if (unfinished > UNCOUNTED_BYTES) {
      giveBack.run();
      giveBack = account.hold(unfinished);
    }
  }

  /** What has come so far has reached a handler, which counts whatever it keeps. */
  void settle() {
    unfinished = 0;
    giveBack.run();
    giveBack = () -> {};
  }
}
