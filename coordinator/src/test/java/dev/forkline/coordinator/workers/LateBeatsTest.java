package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.workers.LateBeats.Beat;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LateBeatsTest {
  @Test
  void idleWorkersDoNotHideThatThoseWithTheCallsAreSwamped() {
    LateBeats late = amongIdleOnes(new Beat(900, 500), new Beat(700, 500), new Beat(3, 200));

    assertThat(late.millis()).isEqualTo(700);
    assertThat(late.usualMillis()).isEqualTo(1);
  }

  @Test
  void oneWorkersPauseIsNoOverload() {
    assertThat(amongIdleOnes(new Beat(5_000, 600), new Beat(4, 500), new Beat(3, 500)).millis())
        .isEqualTo(4);
  }

  private static LateBeats amongIdleOnes(Beat... busy) {
    return LateBeats.of(
        Stream.concat(Stream.of(busy), Stream.generate(() -> new Beat(1, 0)).limit(100)));
  }
}
