package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitTimeTest {
  private final CommitTime time = new CommitTime();
  private long now;

  @Test
  void aSlowDiskIsNoQueue() {
    assertThat(commit(300)).isZero();
    assertThat(commit(310)).isEqualTo(10);
  }

  @Test
  void aCommitThatHangsCountsBeforeItEndsAndNotAfterItHasBeenRead() {
    commit(5);
    time.began(now);
    assertThat(time.takeExcessMillis(now + 405)).isEqualTo(400);

    time.ended(now + 505);
    assertThat(time.takeExcessMillis(now + 600)).isEqualTo(500);
    assertThat(time.takeExcessMillis(now + 800)).isZero();
  }

  @Test
  void aDiskThatHasTurnedSlowBecomesTheRuleWithinAMinute() {
    commit(5);
    assertThat(commit(300)).isEqualTo(295);
    while (now < 61_000) {
      commit(300);
    }
    assertThat(commit(300)).isZero();
  }

  private long commit(long millis) {
    time.began(now);
    now += millis;
    time.ended(now);
    return time.takeExcessMillis(now);
  }
}
