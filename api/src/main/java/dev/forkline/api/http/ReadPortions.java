package dev.forkline.api.http;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.LongSupplier;

/**
 * How much of a connection is read in one turn of its loop: about what the loop can work off in a
 * few milliseconds. A new connection needs several turns, so on a cold or starved node they must
 * stay short.
 */
final class ReadPortions extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int LEAST_BYTES = 1 << 10;

  /** A hundred submissions or so. Netty's own bound lets one connection keep a loop for seconds. */
  static final int MOST_BYTES = 16 << 10;

  private static final long TURN_NANOS = 10_000_000;

  private final LongSupplier nanos;

  ReadPortions(LongSupplier nanos) {
    super(1);
    this.nanos = nanos;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int portion = MOST_BYTES / 2;
      private long beganAt;

      @Override
      public int guess() {
        beganAt = nanos.getAsLong();
        return portion;
      }

      @Override
      public void readComplete() {
        long took = nanos.getAsLong() - beganAt;
        long next = took > TURN_NANOS ? totalBytesRead() * TURN_NANOS / took : 2L * portion;
        portion = Math.clamp(next, LEAST_BYTES, MOST_BYTES);
      }
    };
  }
}
