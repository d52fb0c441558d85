package dev.forkline.worker.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.worker.Uplink;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuickWorkTest {
  private final AtomicLong millis = new AtomicLong();
  private final QuickWork quick = new QuickWork(() -> millis.get() * 1_000_000);

  @Test
  void aBurstOfPiecesThatAreEachQuickHoldsUpNoHeartbeat() {
    assertThat(done(2_000, 0)).isPositive();
    assertThat(millis.get()).isLessThan(Uplink.HEARTBEAT_MILLIS);
  }

  @Test
  void theSamePiecesAreAllDoneIfTheyLeaveTheThreadTime() {
    assertThat(done(2_000, 2)).isEqualTo(2_000);
  }

  private long done(int pieces, long gapMillis) {
    return IntStream.range(0, pieces)
        .filter(
            _ -> {
              millis.addAndGet(gapMillis);
              return quick.attempt(millis::incrementAndGet) != null;
            })
        .count();
  }
}
