package dev.forkline.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthAdviceTest {
  @Test
  void itIsDueOnceHalfOfTheLeadersAreBusy() {
    assertThat(GrowthAdvice.on(24, 6, 11)).isNull();
    assertThat(GrowthAdvice.on(24, 6, 12)).endsWith("`forkline grow --shards 48`.");
  }

  @Test
  void itIsDueOnceACoordinatorCanLeadNothing() {
    assertThat(GrowthAdvice.on(1, 3, 0)).isNull();
    assertThat(GrowthAdvice.on(24, 24, 0)).isNull();
    assertThat(GrowthAdvice.on(24, 32, 0)).endsWith("`forkline grow --shards 72`.");
  }

  @Test
  void itNamesNoCountPastTheLimit() {
    assertThat(GrowthAdvice.on(200, 256, 0)).endsWith("`forkline grow --shards 400`.");
    assertThat(GrowthAdvice.on(384, 32, 384)).isNull();
  }
}
