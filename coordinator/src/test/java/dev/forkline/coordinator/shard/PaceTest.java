package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import org.junit.jupiter.api.Test;

class PaceTest {
  private final Pace pace = new Pace();

  @Test
  void aLoneReaderNeverWaits() {
    for (long now = 0; now < 1_000; now++) {
      assertThat(pace.dueAt(Urgency.URGENT, now)).isLessThanOrEqualTo(now);
      pace.cut(0, 8, now);
    }
  }

  @Test
  void oneWorkflowOnACalmShardNeverWaits() {
    for (long now = 0; now < 6; now++) {
      assertThat(pace.dueAt(Urgency.URGENT, now)).isLessThanOrEqualTo(now);
      pace.cut(5, 8, now);
    }
  }

  @Test
  void aBusyShardKeepsToItsShareOfRounds() {
    int rounds = 0;
    int facts = 0;
    for (long now = 0; now < 20_000; now++) {
      facts++;
      if (pace.dueAt(Urgency.URGENT, now) <= now) {
        pace.cut(facts, 8, now);
        facts = 0;
        rounds += now >= 10_000 ? 1 : 0;
      }
    }
    assertThat(rounds).isEqualTo(125);
  }

  @Test
  void aStrainedLeaderRestsWhileItsRoundsQueue() {
    commitOften(70, true);
    assertThat(pace.dueAt(Urgency.URGENT, 1_000)).isBetween(1_099L, 1_100L);

    commitOften(5_000, true);
    assertThat(pace.dueAt(Urgency.URGENT, 1_000)).isEqualTo(1_200);
    assertThat(pace.dueAt(Urgency.LAZY, 1_000)).isEqualTo(1_200);

    commitOften(10, true);
    assertThat(pace.dueAt(Urgency.URGENT, 1_000)).isLessThanOrEqualTo(1_000);
  }

  @Test
  void anUnevenDiskAloneCausesNoRest() {
    commitOften(300, false);

    assertThat(pace.dueAt(Urgency.URGENT, 1_000)).isLessThanOrEqualTo(1_000);
  }

  private void commitOften(long queuedMillis, boolean strained) {
    for (int round = 0; round < 50; round++) {
      pace.committed(queuedMillis, strained, 1_000);
    }
  }

  @Test
  void laterLazyFactsDoNotPutTheBatchOff() {
    assertThat(pace.dueAt(Urgency.LAZY, 1_000)).isEqualTo(1_000 + Pace.LAZY_MILLIS);
    assertThat(pace.dueAt(Urgency.LAZY, 1_090)).isEqualTo(1_000 + Pace.LAZY_MILLIS);
  }
}
