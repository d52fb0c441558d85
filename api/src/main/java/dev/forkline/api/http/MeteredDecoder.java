package dev.forkline.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import java.util.List;

/** Counts the headers of an unfinished HTTP/1 request against its client, who needs no token. */
final class MeteredDecoder extends VertxHttpRequestDecoder {
  /** About what a header costs beside its text, which may be three bytes. */
  private static final int HEADER_BYTES = 128;

  private final UnreadAnswers.Account account;
  private Runnable giveBack = () -> {};
  private long unfinished;

  MeteredDecoder(Http1ServerConfig config, UnreadAnswers.Account account) {
    super(config);
    this.account = account;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    unfinished += HEADER_BYTES;
    return super.splitHeaderName(line, start, length);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> decoded)
      throws Exception {
    int before = bytes.readableBytes();
    super.decode(context, bytes, decoded);
    unfinished = decoded.isEmpty() ? unfinished + before - bytes.readableBytes() : 0;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    giveBack.run();
    long held = unfinished + actualReadableBytes();
    // The end of a chunk is also read without any result.
    giveBack = held > HEADER_BYTES ? account.hold(held) : () -> {};
    super.channelReadComplete(context);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    giveBack.run();
    giveBack = () -> {};
    super.handlerRemoved0(context);
  }
}
