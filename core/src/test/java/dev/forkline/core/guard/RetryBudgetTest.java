package dev.forkline.core.guard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.runbook.Json;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private static final Quota QUOTA = new Quota(0, 0, 0, 30_000);

  private final RetryBudget budget = new RetryBudget();

  @Test
  void aToolThatAnswersNothingGetsOneBurstAndThenATrickle() {
    assertThat(spendAll(0)).isEqualTo(50);
    assertThat(spendAll(10_000)).isEqualTo(5);
  }

  @Test
  void quickAnswersBringABacklogBackAndSlowOnesHoldItOff() {
    spendAll(0);
    for (int i = 0; i < 10; i++) {
      budget.answered(1_000, QUOTA);
    }
    assertThat(spendAll(0)).isEqualTo(20);
    for (int i = 0; i < 10; i++) {
      budget.answered(20_000, QUOTA);
    }
    assertThat(spendAll(0)).isEqualTo(5);
  }

  @Test
  void oneReadAtATimeTriesAHungServerWithoutItsRest() {
    var site = new Site(1, "'timeout':'30s'", 1);
    Guard guard = site.leaderOf(0).guard;
    var mine = new CallGate.Target("default", "triage", site.tool, Json.NULL);
    var neighbours = new CallGate.Target("team", "triage", site.tool, Json.NULL);

    assertThat(guard.takesRetry(mine, false, site.now)).isTrue();
    assertThat(guard.takesRetry(neighbours, false, site.now + 29_000)).isFalse();
    assertThat(guard.takesRetry(neighbours, false, site.now + 30_000)).isTrue();
  }

  @Test
  void aReadThatHasNotRestedGoesOnlyWhileAnswersAreQuick() {
    assertThat(budget.spend(false, 0)).isFalse();
    budget.answered(1_000, QUOTA);
    assertThat(budget.spend(false, 0)).isTrue();
    budget.answered(20_000, QUOTA);
    assertThat(budget.spend(false, 0)).isFalse();
    budget.answered(1_000, QUOTA);
    budget.unanswered();
    assertThat(budget.spend(false, 0)).isFalse();
  }

  private int spendAll(long now) {
    int retries = 0;
    while (budget.spend(true, now)) {
      retries++;
    }
    return retries;
  }
}
