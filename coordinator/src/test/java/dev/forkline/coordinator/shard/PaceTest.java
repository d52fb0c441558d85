package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace();

  @Test
  void aCalmShardCutsUrgentBatchesAtOnce() {
    for (long now = 0; now < 5; now++) {
      assertThat(pace.dueAt(Urgency.URGENT, 8, now)).isLessThanOrEqualTo(now);
      pace.cut(8, now);
    }
  }

  @Test
  void aBusyShardKeepsToItsShareOfRounds() {
    int rounds = 0;
    for (long now = 0; now < 10_000; now++) {
      if (pace.dueAt(Urgency.URGENT, 8, now) <= now) {
        pace.cut(8, now);
        rounds++;
      }
    }
    assertThat(rounds).isBetween(250, 260);
  }

  @Test
  void laterLazyFactsDoNotPutTheBatchOff() {
    assertThat(pace.dueAt(Urgency.LAZY, 8, 1_000)).isEqualTo(1_000 + Pace.LAZY_MILLIS);
    assertThat(pace.dueAt(Urgency.LAZY, 8, 1_090)).isEqualTo(1_000 + Pace.LAZY_MILLIS);
  }
}
