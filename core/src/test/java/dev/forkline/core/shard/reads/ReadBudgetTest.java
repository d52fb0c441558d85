package dev.forkline.core.shard.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.core.state.Progress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadBudgetTest {
  private final ReadBudget budget = new ReadBudget(10_000);

  @Test
  void timeThatNobodyChargesIsNotSpent() {
    budget.start();
    budget.chargeCall(47_000, 50_000);
    budget.chargeWait(50_000, 51_000);

    assertThat(budget.endsAt(50_500)).isEqualTo(57_000);
    assertThat(budget.endsAt(90_000)).isEqualTo(96_000);
  }

  @Test
  void waitsThatOverlapAreChargedOnce() {
    budget.start();
    budget.chargeWait(1_000, 3_000);
    budget.chargeWait(2_000, 4_000);

    assertThat(budget.endsAt(4_000)).isEqualTo(11_000);
  }

  @Test
  void soIsAWaitForAnothersCallDuringAPause() {
    budget.start();
    budget.chargeWait(1_000, 3_000);
    budget.chargeCall(1_500, 2_500);

    assertThat(budget.endsAt(3_000)).isEqualTo(11_000);
  }

  @Test
  void beforeTheFirstFailureAWaitUsesOnlyAPollsTime() {
    budget.takeTurn(31_000, 1_000);
    budget.chargeWait(1_000, 6_000);
    assertThat(budget.endsAt(6_000)).isEqualTo(16_000);

    budget.chargeWait(6_000, 28_000);
    assertThat(budget.endsAt(28_000)).isEqualTo(31_000);
  }

  /** The log says that its time ends at 9 s, and a new leader comes at 6 s. */
  @ParameterizedTest
  @CsvSource({"0, 9100", "2000, 13100", "7000, 9100"})
  void aNewLeaderChargesOnlyWhatTheLogSaysWasTheToolsTime(long waitingSince, long endsAt) {
    budget.inherit(new Progress.Retry(0, "", 9_000, 0, waitingSince, null, 1, null), 100, 6_000);

    assertThat(budget.endsAt(6_000)).isEqualTo(endsAt);
    assertThat(budget.endToLog(budget.chargedTo())).isEqualTo(9_000);
  }
}
