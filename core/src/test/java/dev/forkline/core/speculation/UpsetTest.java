package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpsetTest {
  private final Upset upset = new Upset();
  private final Random random = new Random(1);

  private void score(int results, double usualOdds, double realOdds, boolean opening) {
    for (int i = 0; i < results; i++) {
      upset.guessed(usualOdds, random.nextDouble() < realOdds, opening);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.35, 0.8, 0.98})
  void badLuckAloneStopsNothing(double odds) {
    score(1_000_000, odds, odds, true);

    assertThat(upset.holds(1)).isFalse();
  }

  @Test
  void aFallStopsGuessesUntilAMomentAfterItsLastSign() {
    score(60, 0.8, 0.2, false);
    assertThat(upset.holds(1)).isTrue();

    assertThat(upset.holds(Upset.HOLD_MILLIS)).isTrue();
    assertThat(upset.holds(1 + Upset.HOLD_MILLIS)).isFalse();
  }

  @Test
  void oldWorkflowsThatGuessWellDoNotHideNewOnesThatDoNot() {
    for (int i = 0; i < 60; i++) {
      score(8, 0.8, 0.8, false);
      score(1, 0.8, 0.2, true);
    }

    assertThat(upset.holds(1)).isTrue();
  }
}
