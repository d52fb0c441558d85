package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CalibrationTest {
  private final Calibration calibration = new Calibration();
  private final Calibration.OfRunbook busy = calibration.new OfRunbook();
  private final Calibration.OfRunbook rare = calibration.new OfRunbook();
  private final Random random = new Random(1);

  private void score(Calibration.OfRunbook runbook, int guesses, double promised, double real) {
    for (int i = 0; i < guesses; i++) {
      runbook.score(promised, random.nextDouble() < real, calibration.era());
    }
  }

  private void fall() {
    score(busy, 1_000, 0.8, 0.8);
    score(busy, 50, 0.8, 0.2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.02, 0.35, 0.8, 0.98})
  void badLuckAloneIsNoFall(double odds) {
    score(busy, 1_000_000, odds, odds);

    assertThat(calibration.era()).isZero();
  }

  @Test
  void oddsThatAreTooHighAreScaledToWhatCameTrue() {
    score(busy, 1_000, 0.9, 0.6);

    assertThat(0.9 * busy.factor()).isCloseTo(0.6, within(0.06));
  }

  @Test
  void fallInOneRunbookReachesTheOthers() {
    score(rare, 1_000, 0.8, 0.8);

    fall();

    assertThat(rare.factor()).isLessThan(0.5);
  }

  @Test
  void runbookThatSleptThroughAFallRecoversWithTheOthers() {
    fall();

    score(busy, 600, 0.8, 0.8);

    assertThat(rare.factor()).isGreaterThan(0.9);
  }

  @Test
  void oldWorkflowsThatGuessWellDoNotUndoAFall() {
    fall();

    for (int i = 0; i < 1_000; i++) {
      busy.score(0.8, true, 0);
    }

    assertThat(busy.factor()).isLessThan(0.5);
  }
}
