package dev.forkline.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.faults.record.Rule;
import org.junit.jupiter.api.Test;

/** One workflow from a real run, whose writes went side by side. */
class GroupRulesTest {
  private final Doctored record = new Doctored("group-record");

  private void isFound(Rule rule, Runnable falsify) {
    assertThat(record.verdict().violations(rule)).isZero();
    falsify.run();
    assertThat(record.verdict().violations(rule)).isPositive();
  }

  @Test
  void anItemThatTakesEffectTwice() {
    isFound(Rule.AT_MOST_ONCE, () -> record.copy(record.calls("teams"), _ -> {}));
  }

  @Test
  void aMemberWhoseEffectIsHidden() {
    isFound(Rule.EFFECT_IS_SHOWN, () -> record.entries("mail").forEach(it -> it.remove("output")));
  }

  @Test
  void aBatchThatDoesNotWaitForTheGroup() {
    isFound(Rule.WRITE_IS_REAL, () -> record.calls("teams").forEach(it -> it.put("arrived", 1)));
  }

  @Test
  void aMemberThatCompletesUnsent() {
    isFound(Rule.REAL_OUTPUT, () -> record.remove(record.calls("room")));
  }
}
