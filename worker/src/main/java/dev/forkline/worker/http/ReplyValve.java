package dev.forkline.worker.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the decoder a connection's bytes a slice at a time, and none while it is shut. By itself
 * the decoder turns a whole read into objects, and reads on to the end of a head whoever objects.
 */
final class ReplyValve extends ChannelDuplexHandler {
  private static final int SLICE_BYTES = 8 << 10;

  private final Queue<ByteBuf> held = new ArrayDeque<>(1);
  private final IntConsumer beforeSlice;
  private @Nullable ChannelHandlerContext place;
  private boolean open = true;
  private boolean passing;

  /** {@code beforeSlice} hears the size of each. */
  ReplyValve(IntConsumer beforeSlice) {
    this.beforeSlice = beforeSlice;
  }

  void setOpen(boolean wanted) {
    if (open != wanted && place != null) {
      open = wanted;
      place.channel().config().setAutoRead(wanted);
      pass(place, false);
    }
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    place = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    held.add((ByteBuf) bytes);
    pass(context, false);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (open) {
      context.read();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    pass(context, true);
    context.fireChannelInactive();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    pass(context, true);
    context.fireExceptionCaught(cause);
  }

  /** What came before the connection's end must not be lost to it. */
  private void pass(ChannelHandlerContext context, boolean atTheEnd) {
    if (passing) {
      return;
    }
    passing = true;
    while ((open || atTheEnd) && !held.isEmpty()) {
      ByteBuf slice =
          held.element().readableBytes() > SLICE_BYTES
              ? held.element().readRetainedSlice(SLICE_BYTES)
              : held.remove();
      beforeSlice.accept(slice.readableBytes());
      context.fireChannelRead(slice);
    }
    passing = false;
  }
}
