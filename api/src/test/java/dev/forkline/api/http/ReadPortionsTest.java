package dev.forkline.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadPortionsTest {
  private final AtomicLong nanos = new AtomicLong();
  private final RecvByteBufAllocator.ExtendedHandle reads =
      new ReadPortions(nanos::get).newHandle();

  private int portionAfterTurns(int turns, long nanosAByte) {
    for (int turn = 0; turn < turns; turn++) {
      reads.reset(new EmbeddedChannel().config());
      int bytes = reads.guess();
      reads.lastBytesRead(bytes);
      nanos.addAndGet(bytes * nanosAByte);
      reads.readComplete();
    }
    return reads.guess();
  }

  @Test
  void aSlowLoopReadsLittleUntilItIsQuickAgain() {
    assertThat(portionAfterTurns(3, 10)).isEqualTo(ReadPortions.MOST_BYTES);
    assertThat(portionAfterTurns(1, 100_000)).isEqualTo(ReadPortions.LEAST_BYTES);
    assertThat(portionAfterTurns(4, 10)).isEqualTo(ReadPortions.MOST_BYTES);
  }
}
