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
  /** Set in the length of a frame that holds a {@link Signal}. */
  private static final int SIGNAL = Integer.MIN_VALUE;

  /** An event: bytes have come of a frame that is not empty. */
  static final Object PROGRESS = new Object();

  private int maxBytes;
  private boolean signalsAllowed;
  private int length;
  private int filled;
  private byte @Nullable [] frame;

  Frames(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  static ByteBuf write(ByteBuf out, byte[] frame) {
    return out.writeInt(frame.length).writeBytes(frame);
  }

  /** Returns what {@link #endSignal} needs, once the signal has been written. */
  static int beginSignal(ByteBuf out) {
    return out.writeInt(0).writerIndex();
  }

  static void endSignal(ByteBuf out, int start) {
    out.setInt(start - Integer.BYTES, SIGNAL | (out.writerIndex() - start));
  }

  /** The handshake is over. */
  void allow(int maxBytes) {
    signalsAllowed = true;
    this.maxBytes = maxBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
    boolean progressed = false;
    while (in.isReadable() && context.channel().isOpen()) {
      if (frame == null) {
        readLength(in);
      }
      byte[] current = frame;
      progressed |= current != null && current.length > 0;
      if (current != null && fill(current, in)) {
        frame = null;
        filled = 0;
        context.fireChannelRead(length < 0 ? Signal.read(current) : current);
      }
    }
    if (progressed) {
      context.fireUserEventTriggered(PROGRESS);
    }
  }

  private void readLength(ByteBuf in) {
    length = length << 8 | in.readUnsignedByte();
    if (++filled < Integer.BYTES) {
      return;
    }
    int bytes = length & ~SIGNAL;
    if ((length < 0 && !signalsAllowed) || bytes > maxBytes) {
      throw new TooLongFrameException(
          "it does not speak Forkline's protocol, or only one end has TLS");
    }
    frame = new byte[bytes];
    filled = 0;
  }

  private boolean fill(byte[] current, ByteBuf in) {
    int count = Math.min(in.readableBytes(), current.length - filled);
    in.readBytes(current, filled, count);
    filled += count;
    return filled == current.length;
  }
}
