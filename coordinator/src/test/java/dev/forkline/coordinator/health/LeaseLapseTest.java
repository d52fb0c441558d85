package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaseLapseTest {
  private final LeaseLapse lapse = new LeaseLapse();

  @Test
  void shortLapsesDoNotAddUp() {
    for (long at = 0; at < 20_000; at += 2_000) {
      assertThat(lapse.lasts(true, at)).isFalse();
      assertThat(lapse.lasts(true, at + 1_600)).isFalse();
      assertThat(lapse.lasts(false, at + 1_800)).isFalse();
    }
  }

  @Test
  void oneThatLastsIsTheNodesOwn() {
    assertThat(lapse.lasts(true, -1_000)).isFalse();
    assertThat(lapse.lasts(true, 1_000)).isTrue();
    assertThat(lapse.lasts(false, 1_200)).isFalse();
  }
}
