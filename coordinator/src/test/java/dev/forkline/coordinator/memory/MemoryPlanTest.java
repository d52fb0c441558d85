package dev.forkline.coordinator.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.coordinator.memory.MemoryPlan.Budget;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.MemoryShare;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long HEAP = 1L << 30;

  private final MemoryPlan plan = new MemoryPlan(HEAP);

  @ParameterizedTest
  @ValueSource(longs = {256L << 20, 1L << 30, 8L << 30, 64L << 30})
  void inWhateverOrderTheBudgetsFillTheyFitTheHeapAndEachGetsSome(long heap) {
    for (int seed = 0; seed < 100; seed++) {
      var sized = new MemoryPlan(heap);
      var shares = new ArrayList<>(sized.shares().values());
      Collections.shuffle(shares, new Random(seed));

      shares.forEach(MemoryPlanTest::fill);

      long held = shares.stream().mapToLong(MemoryShare::usedBytes).sum();
      assertThat(held + sized.predictorBytes()).isLessThanOrEqualTo(heap * 7 / 10);
      assertThat(held + sized.mostForOneValue()).isLessThanOrEqualTo(heap * 9 / 10);
      assertThat(shares).allMatch(share -> share.usedBytes() >= heap / 128);
    }
  }

  @Test
  void aBudgetThatIsBusyAloneGrowsToItsMost() {
    assertThat(plan.share(Budget.READS).capacityBytes()).isEqualTo(HEAP / 4);
    assertThat(plan.share(Budget.OPEN_REQUESTS).capacityBytes()).isEqualTo(HEAP / 6);
    assertThat(plan.mostForOneValue()).isEqualTo(HEAP / 2);
  }

  @Test
  void aSmallValueCanBeBuiltHoweverFarTheBudgetsAreOverdrawn() {
    plan.share(Budget.DOUBTS_AND_NOTICES).add(HEAP);

    assertThat(plan.mostForOneValue()).isGreaterThan(HEAP / 10);
  }

  @Test
  void workThatWaitsGoesOnOnceAnotherBudgetHasGivenMemoryBack() {
    List<MemoryShare> others =
        List.of(plan.share(Budget.POOL_LINKS), plan.share(Budget.CONNECTIONS));
    others.forEach(MemoryPlanTest::fill);
    var messages = new ByteBudget(plan.share(Budget.APPROVAL_MESSAGES));
    var line = new ByteBudget.Line("team", "");
    var granted = new AtomicBoolean();
    assertThat(messages.portion(line).growTo(HEAP / 64, () -> {})).as("by overdraft").isTrue();
    assertThat(messages.portion(line).growTo(HEAP / 64, () -> granted.set(true))).isFalse();

    plan.remind();
    assertThat(granted).isFalse();
    others.forEach(share -> share.add(-share.usedBytes()));
    plan.remind();

    assertThat(granted).isTrue();
  }

  private static void fill(MemoryShare share) {
    share.add(share.limitBytes() - share.usedBytes());
  }
}
