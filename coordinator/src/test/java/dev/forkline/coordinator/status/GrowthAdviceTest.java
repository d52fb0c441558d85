package dev.forkline.coordinator.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GrowthAdviceTest {
  @Test
  void itIsDueOnceHalfOfTheLeadersAreBusy() {
    assertThat(GrowthAdvice.on(24, 3, 6, 11)).isNull();
    assertThat(GrowthAdvice.on(24, 3, 6, 12)).endsWith("`forkline grow --shards 48`.");
  }

  @Test
  void itIsDueOnceACoordinatorCanLeadNothing() {
    assertThat(GrowthAdvice.on(1, 3, 3, 0)).isNull();
    assertThat(GrowthAdvice.on(24, 3, 24, 0)).isNull();
    assertThat(GrowthAdvice.on(24, 3, 32, 0)).endsWith("`forkline grow --shards 144`.");
  }

  @Test
  void thereIsNoneWhileNoCoordinatorHasAnswered() {
    assertThat(GrowthAdvice.on(24, 3, 0, 0)).isNull();
  }

  @Test
  void itNamesNoCountPastTheLimit() {
    assertThat(GrowthAdvice.on(200, 3, 256, 0)).endsWith("`forkline grow --shards 400`.");
    assertThat(GrowthAdvice.on(384, 3, 32, 384)).isNull();
  }

  @Test
  void aClusterThatStartsSmallIsToldAsSoonAsItGainsACoordinatorThatIsNoCopy() {
    assertThat(GrowthAdvice.on(3, 3, 3, 1)).isNull();
    assertThat(GrowthAdvice.on(3, 3, 3, 2)).endsWith("--shards 12`.");
    assertThat(GrowthAdvice.on(3, 5, 5, 0)).isNull();
    assertThat(GrowthAdvice.on(3, 3, 4, 0)).contains("1 of the 4").endsWith("--shards 18`.");
    assertThat(GrowthAdvice.on(6, 3, 5, 0)).contains("lead 2, and others only 1");
    assertThat(GrowthAdvice.on(6, 3, 6, 0)).isNull();
  }

  @Test
  void theCountThatItNamesIsEnough() {
    for (int shards = 3; shards <= 6; shards++) {
      for (int coordinators = 7; coordinators <= 64; coordinators++) {
        String advice = String.valueOf(GrowthAdvice.on(shards, 3, coordinators, 0));
        int named = Integer.parseInt(advice.replaceAll(".*--shards (\\d+).*", "$1"));
        assertThat(named % shards).isZero();
        assertThat(GrowthAdvice.on(named, 3, coordinators, 0)).isNull();
      }
    }
  }
}
