package dev.forkline.coordinator.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.shard.Urgency;
import java.util.Random;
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
  void aShardWithAFloodOfFactsDoesNotLingerUntilABatchIsFull() {
    long longest = 0;
    for (long now = 0, cutAt = 0; now < 20_000; now++) {
      if (batchTimer.dueAt(Urgency.URGENT, now) <= now) {
        batchTimer.cut((int) (30 * (now - cutAt)), 8, 0, now);
        longest = now < 10_000 ? 0 : Math.max(longest, now - cutAt);
        cutAt = now;
      }
    }

    assertThat(longest).isBetween(15L, 25L);
  }

  @Test
  void countingWaitersSavesRoundsAndAddsNoWait() {
    var random = new Random(1);
    batchTimer.completed(10, 9_000);
    int rounds = 0;
    int waiters = 0;
    long all = 0;
    long waitedMillis = 0;
    for (long now = 0, cutAt = 0; now < 200_000; now++) {
      int arrived = random.nextInt(1_000) < 60 ? 1 : 0;
      waiters += arrived;
      all += arrived;
      if (Math.max(batchTimer.dueAt(Urgency.URGENT, now), batchTimer.gathersUntil(waiters))
          <= now) {
        batchTimer.noteWaiters(waiters, now);
        batchTimer.cut((int) (now - cutAt), 8, 0, now);
        cutAt = now;
        waiters = 0;
        rounds++;
      }
      waitedMillis += waiters;
    }

    // By the clock alone it would be 1,667 rounds, and 59.5 ms.
    assertThat(rounds).isLessThan(1_600);
    assertThat((double) waitedMillis / (double) all).isLessThan(60.5);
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
    assertThat(roundsInTenSeconds(batchTimer, 2, 1, 0)).isBetween(83, 84);

    var mixed = new BatchTimer();
    for (int i = 0; i < 100; i++) {
      mixed.completed(10, i % 10 == 0 ? 100 : 9_000);
    }
    assertThat(roundsInTenSeconds(mixed, 2, 1, 0)).isEqualTo(500);
  }

  @Test
  void slowWorkflowsWaitNoLongerForAShardThatIsOnlyJustBusy() {
    batchTimer.completed(10, 9_000);
    assertThat(roundsInTenSeconds(batchTimer, 2, 6, 0)).isGreaterThan(125);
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
