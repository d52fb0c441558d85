package dev.forkline.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class TickSleeperTest {
  @Test
  void aThreadIsIdleOnlyFromWhenItFindsNothingToDo() throws Exception {
    var naps = new TickSleeper(new Cadence(() -> 0), Cadence.Slot.WORKER);
    assertThat(naps.calculateStrategy(() -> 2, false)).isEqualTo(2);
    assertThat(naps.calculateStrategy(() -> 0, true)).isZero();
    assertThat(naps.idleNanos()).isZero();

    assertThat(naps.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
    Thread.sleep(5);
    assertThat(naps.calculateStrategy(() -> 1, false)).isOne();
    long idle = naps.idleNanos();
    Thread.sleep(5);

    assertThat(naps.idleNanos()).isEqualTo(idle).isGreaterThanOrEqualTo(5_000_000);
  }
}
