package dev.forkline.api.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Map;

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

  /** What a decoder has left over, which Netty shows only to its subclasses. */
  private static final VarHandle LEFT_OVER = leftOver();

  private final UnreadAnswers.Account account;
  private Runnable giveBack = () -> {};
  private int unfinished;
  private int kept;

  InputMeter(UnreadAnswers.Account account) {
    this.account = account;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (account.isClosed()) {
      ((ByteBuf) bytes).release();
      return;
    }
    int read = ((ByteBuf) bytes).readableBytes();
    unfinished = Math.min(unfinished + read, MOST_BYTES);
    kept = 0;
    context.fireChannelRead(bytes);
    kept = keptOfLastRead(context.pipeline(), read);
    count();
  }

  /** A pipeline is taken apart from its tail, so this handler is the last to go. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    account.free();
  }

  /** What came before the last read has reached a handler, which counts whatever it keeps. */
  void settle() {
    unfinished = 0;
    count();
  }

  /**
   * One read can open a thousand streams, and a decoder goes on though its connection is closed.
   */
  static void dropUnreadFrames(ChannelPipeline pipeline) {
    ByteToMessageDecoder decoder = pipeline.get(Http2ConnectionHandler.class);
    if (decoder != null && LEFT_OVER.get(decoder) instanceof ByteBuf rest) {
      rest.readerIndex(rest.writerIndex());
    }
  }

  private void count() {
    int bytes = Math.max(unfinished, kept);
    giveBack.run();
    giveBack = bytes > UNCOUNTED_BYTES ? account.hold(bytes) : () -> {};
  }

  /** One byte that follows a request is enough to keep the whole buffer that it came in. */
  private static int keptOfLastRead(ChannelPipeline pipeline, int read) {
    int bytes = 0;
    for (Map.Entry<String, ChannelHandler> stage : pipeline) {
      if (stage.getValue() instanceof ByteToMessageDecoder decoder) {
        int buffer = LEFT_OVER.get(decoder) instanceof ByteBuf rest ? capacityBehind(rest) : 0;
        // It keeps a begun block of headers elsewhere, and that may be nearly all that was read.
        bytes += decoder instanceof Http2ConnectionHandler ? Math.max(buffer, read) : buffer;
      }
    }
    return bytes;
  }

  private static int capacityBehind(ByteBuf view) {
    ByteBuf whole = view.unwrap();
    return whole == null ? view.capacity() : capacityBehind(whole);
  }

  private static VarHandle leftOver() {
    try {
      return MethodHandles.privateLookupIn(ByteToMessageDecoder.class, MethodHandles.lookup())
          .findVarHandle(ByteToMessageDecoder.class, "cumulation", ByteBuf.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of Netty keeps unread input elsewhere.", e);
    }
  }
}
