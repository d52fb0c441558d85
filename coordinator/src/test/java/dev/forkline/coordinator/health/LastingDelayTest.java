package dev.forkline.coordinator.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LastingDelayTest {
  private final LastingDelay delay = new LastingDelay();
  private long now;

  @Test
  void spellsOfAFewSecondsMoveNoShard() {
    for (int i = 0; i < 50; i++) {
      assertThat(after(4, true, 4)).isFalse();
      assertThat(after(3, false, 4)).isFalse();
    }
  }

  @Test
  void eachShardThatGoesNeedsAProofOfItsOwn() {
    assertThat(after(11, true, 4)).isTrue();
    assertThat(after(5, true, 3)).isFalse();
    assertThat(after(6, true, 3)).isTrue();
  }

  private boolean after(int seconds, boolean behind, int shards) {
    boolean proven = false;
    for (long until = now + seconds * 1_000L; now < until; now += 200) {
      proven |= delay.isProven(behind, shards, now);
    }
    return proven;
  }
}
