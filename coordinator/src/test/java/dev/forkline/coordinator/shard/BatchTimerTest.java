package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import org.junit.jupiter.api.Test;

class BatchTimerTest {
  private final BatchTimer batchTimer = new BatchTimer();

  @Test
  void aLoneReaderNeverWaits() {
    for (long now = 0; now < 1_000; now++) {
      assertThat(batchTimer.dueAt(Urgency.URGENT, now)).isLessThanOrEqualTo(now);
      batchTimer.cut(0, 8, 0, now);
    }
  }

  @Test
  void oneWorkflowOnACalmShardNeverWaits() {
    for (long now = 0; now < 6; now++) {
      assertThat(batchTimer.dueAt(Urgency.URGENT, now)).isLessThanOrEqualTo(now);
      batchTimer.cut(5, 8, 0, now);
    }
  }

  @Test
  void aBusyShardKeepsToItsShareOfRounds() {
    assertThat(roundsInTenSeconds(1, 0)).isEqualTo(125);
  }

  @Test
  void aQuietShardLingersOnlyUnderStrain() {
    assertThat(roundsInTenSeconds(40, 0)).isEqualTo(250);
    assertThat(roundsInTenSeconds(40, 10)).isEqualTo(125);
    assertThat(roundsInTenSeconds(40, 1_000)).isBetween(62, 63);
  }

  @Test
  void aNodeWithFewLeadersMakesFewerRoundsOnlyWhileItsWorkflowsAreSlow() {
    batchTimer.completed(10, 9_000);
    assertThat(roundsInTenSeconds(batchTimer, 2, 1, 0)).isEqualTo(125);

    var mixed = new BatchTimer();
    for (int i = 0; i < 100; i++) {
      mixed.completed(10, i % 10 == 0 ? 100 : 9_000);
    }
    assertThat(roundsInTenSeconds(mixed, 2, 1, 0)).isEqualTo(500);
  }

  private static int roundsInTenSeconds(int millisPerFact, double gapMillis) {
    return roundsInTenSeconds(new BatchTimer(), 8, millisPerFact, gapMillis);
  }

  private static int roundsInTenSeconds(
      BatchTimer batchTimer, int leaders, int millisPerFact, double gapMillis) {
    int rounds = 0;
    int facts = 0;
    for (long now = 0; now < 20_000; now++) {
      facts += now % millisPerFact == 0 ? 1 : 0;
      if (facts > 0 && batchTimer.dueAt(Urgency.URGENT, now) <= now) {
        batchTimer.cut(facts, leaders, gapMillis, now);
        facts = 0;
        rounds += now >= 10_000 ? 1 : 0;
      }
    }
    return rounds;
  }

  @Test
  void laterLazyFactsDoNotPutTheBatchOff() {
    assertThat(batchTimer.dueAt(Urgency.LAZY, 1_000)).isEqualTo(1_000 + BatchTimer.LAZY_MILLIS);
    assertThat(batchTimer.dueAt(Urgency.LAZY, 1_090)).isEqualTo(1_000 + BatchTimer.LAZY_MILLIS);
  }
}
