package dev.forkline.core.growth;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.growth.Growth.GrowthStage;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowthStagesTest {
  private static final long LATE = Growth.MAX_SEAL_MILLIS + 1;

  private final Growth sealing = new Growth(1, 2, 2, 4, GrowthStage.SEALING, 0, 4, 0, null);

  private static Headway delivered(int shard, long attempt) {
    return new Headway(shard, attempt, 0, true, true);
  }

  @Test
  void theSwitchNeedsEveryParentsWordOnThisAttempt() {
    assertThat(sealing.next(List.of(delivered(0, 1), delivered(0, 1)), 1)).isEqualTo(sealing);
    assertThat(sealing.next(List.of(delivered(0, 1), delivered(1, 0)), 1)).isEqualTo(sealing);
    assertThat(sealing.next(List.of(delivered(0, 1), delivered(1, 1)), 1).shards()).isEqualTo(4);
  }

  @Test
  void aSealThatLastsIsLiftedAndTheThirdEndsTheGrowth() {
    Growth growth = sealing;
    for (int attempt = 2; attempt <= Growth.MAX_FAILURES; attempt++) {
      growth = growth.next(List.of(), LATE);
      assertThat(growth.stage()).isEqualTo(GrowthStage.COPYING);
      growth = growth.next(List.of(delivered(0, attempt), delivered(1, attempt)), 0);
    }
    growth = growth.next(List.of(), LATE);
    assertThat(growth.stage()).isEqualTo(GrowthStage.ABANDONED);
    assertThat(growth.firstAttempt()).isOne();
  }

  @Test
  void aCancelDoesNotUndoTheSwitch() {
    Growth done = sealing.next(List.of(delivered(0, 1), delivered(1, 1)), 1);
    assertThat(done.abandoned("cancelled", 2)).isEqualTo(done);
  }
}
