package dev.forkline.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Has all of a thread's sockets read into one buffer, which so stays in the cache. A usual reply
 * then takes one read, where a buffer sized for each socket needs two or three. A handler that
 * keeps the buffer may have it, and the thread takes another.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BYTES = 32 << 10;

  private static final FastThreadLocal<ByteBuf> OWN =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  SharedReadBuffer() {
    super(16);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = OWN.getIfExists();
        if (buffer == null || buffer.refCnt() > 1) {
          OWN.remove();
          buffer = allocator.ioBuffer(BYTES, BYTES);
          OWN.set(buffer);
        }
        return buffer.clear().retain();
      }

      @Override
      public int guess() {
        return BYTES;
      }
    };
  }
}
