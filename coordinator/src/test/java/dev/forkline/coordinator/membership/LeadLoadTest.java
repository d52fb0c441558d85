package dev.forkline.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadLoadTest {
  @Test
  void aSlowMachineGivesShardsAwayUntilItIsNoFullerAndDoesNotAskThemBack() {
    int led = 4;
    while (slow(led).isRelievedBy(fast(8 - led))) {
      led--;
    }

    assertThat(led).isEqualTo(2);
    assertThat(slow(led).canTakeFrom(fast(8 - led))).isFalse();
  }

  @Test
  void itTakesThemBackOnceTheLoadHasFallen() {
    assertThat(new LeadLoad(0.4, 2, 4).canTakeFrom(new LeadLoad(0.3, 6, 4))).isTrue();
  }

  @Test
  void machinesThatAreAlikeStayEvenHoweverFull() {
    assertThat(slow(4).isRelievedBy(slow(4))).isFalse();
    assertThat(slow(3).canTakeFrom(slow(5))).isTrue();
  }

  @Test
  void aColdNodeThatOnlyCompilesStillGetsAShardToWarmUpOn() {
    assertThat(new LeadLoad(1, 0, 4).canTakeFrom(fast(6))).isTrue();
  }

  private static LeadLoad slow(int shards) {
    return new LeadLoad(0.16 * (shards + 2), shards, 4);
  }

  private static LeadLoad fast(int shards) {
    return new LeadLoad(0.08 * (shards + 2), shards, 4);
  }
}
