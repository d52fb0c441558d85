package dev.forkline.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StrainTest {
  @Test
  void aWorkerHasNoRoomWhileAnotherHasFilledTheirProcess() {
    var busy = new Strain();
    var idle = new Strain();
    idle.measure(0, 0, 0);
    busy.measure(100_000_000, 0, 0);
    idle.measure(0, 60_000_000_000L, 60_000);
    busy.close();
    assertThat(idle.get()).isGreaterThan(1);

    idle.measure(0, 120_000_000_000L, 120_000);
    assertThat(idle.get()).isLessThan(1);
  }

  @Test
  void aThreadThatGetsLittleTimeButNeverRestsHasNoRoom() {
    var starved = new Strain();
    starved.measure(0, 0, 0);
    starved.measure(0, 0, 60_000);
    assertThat(starved.get()).as("after one pause").isLessThan(1);

    starved.measure(0, 0, 120_000);
    assertThat(starved.get()).isGreaterThan(1);

    starved.measure(0, 30_000_000_000L, 180_000);
    assertThat(starved.get()).isLessThan(1);
  }
}
