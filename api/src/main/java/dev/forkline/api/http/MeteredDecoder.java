package dev.forkline.api.http;

import static dev.forkline.api.http.OpenRequests.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.AsciiString;
import io.vertx.core.http.Http1ServerConfig;
import io.vertx.core.http.impl.http1.VertxHttpRequestDecoder;
import java.util.List;

/** Counts the headers of an unfinished HTTP/1 request against its client, who needs no token. */
final class MeteredDecoder extends VertxHttpRequestDecoder {
  /** One read can hold thousands of headers, so they are counted in steps of this many bytes. */
  private static final int STEP_BYTES = 8 << 10;

  private final UnreadAnswers.Account account;
  private Runnable giveBack = () -> {};
  private long unfinished;
  private long counted;

  MeteredDecoder(Http1ServerConfig config, UnreadAnswers.Account account) {
    super(config);
    this.account = account;
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    unfinished += HEADER_BYTES;
    if (unfinished > counted + STEP_BYTES) {
      count(unfinished);
      if (account.isClosed()) {
        throw new TooLongHttpHeaderException("There is no room for these headers.");
      }
    }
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
    count(unfinished + actualReadableBytes());
    super.channelReadComplete(context);
  }

  private void count(long held) {
    if (account.isClosed()) {
      return; // Its headers count until the pipeline is gone, even those of a refused request.
    }
    giveBack.run();
    counted = held;
    // The end of a chunk is also read without any result.
    giveBack = held > HEADER_BYTES ? account.holdHeaders(held) : () -> {};
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
    count(0);
    super.handlerRemoved0(context);
  }
}
