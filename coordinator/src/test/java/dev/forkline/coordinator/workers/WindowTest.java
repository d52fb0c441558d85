package dev.forkline.coordinator.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final Window window = new Window();

  @Test
  void aPunctualWorkerTakesAnyBurst() {
    window.beat(500);
    assertThat(offer(10_000)).isEqualTo(10_000);
  }

  @Test
  void aLateWorkerGetsLessAndEarnsItBack() {
    offer(400);
    window.beat(2_000);
    assertThat(offer(400)).isEqualTo(100);
    window.beat(500);
    assertThat(offer(400)).isEqualTo(150);
  }

  @Test
  void aWorkerThatWasPausedForLongStillGetsSomeCalls() {
    window.beat(60_000);
    assertThat(offer(400)).isEqualTo(4);
  }

  private long offer(int calls) {
    return IntStream.range(0, calls).filter(_ -> window.take()).count();
  }
}
