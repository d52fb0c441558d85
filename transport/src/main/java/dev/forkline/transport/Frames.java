package dev.forkline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the stream into frames: four bytes of length, then the bytes. Each is filled in place, where
 * Netty's decoder would copy a large frame again each time its buffer grew.
 */
final class Frames extends SimpleChannelInboundHandler<ByteBuf> {
  private int maxBytes;
  private int length;
  private int filled;
  private byte @Nullable [] frame;

  Frames(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  static ByteBuf write(ByteBuf out, byte[] frame) {
    return out.writeInt(frame.length).writeBytes(frame);
  }

  void allow(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    while (in.isReadable() && context.channel().isOpen()) {
      if (frame == null) {
        readLength(in);
      }
      byte[] current = frame;
      if (current != null && fill(current, in)) {
        frame = null;
        filled = 0;
        context.fireChannelRead(current);
      }
    }
  }

  private void readLength(ByteBuf in) {
    length = length << 8 | in.readUnsignedByte();
    if (++filled < Integer.BYTES) {
      return;
    }
    if (length < 0 || length > maxBytes) {
      throw new TooLongFrameException(
          "it does not speak Forkline's protocol, or only one end has TLS");
    }
    frame = new byte[length];
    filled = 0;
  }

  private boolean fill(byte[] current, ByteBuf in) {
    int count = Math.min(in.readableBytes(), current.length - filled);
    in.readBytes(current, filled, count);
    filled += count;
    return filled == current.length;
  }
}
