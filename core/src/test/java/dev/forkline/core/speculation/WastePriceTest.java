package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WastePriceTest {
  private final Calibration calibration = new Calibration();
  private final Calibration.OfRunbook runbook = calibration.new OfRunbook();
  private final WastePrice price = new WastePrice(calibration);

  private void guess(int times, double odds, int rightOfFive) {
    for (int i = 0; i < times; i++) {
      runbook.score(odds, i % 5 < rightOfFive, calibration.era());
    }
  }

  /** Each step needs a second of its tool's time. */
  private void confirm(int steps, double wastedMillis, double savedMillis) {
    for (int step = 0; step < steps; step++) {
      price.confirmed(1_000, 1_000 - savedMillis);
      price.settle(wastedMillis, savedMillis);
    }
  }

  @Test
  void fallRaisesThePriceAtOnceAndBetterGuessesLowerItBeforeTheyHaveSavedAnything() {
    guess(1_000, 0.8, 4);
    guess(50, 0.8, 1);
    confirm(1, 0, 0);
    assertThat(price.get()).isGreaterThan(0.99);

    guess(1_000, 0.2, 1);
    double duringIt = price.get();
    guess(300, 0.8, 4);

    assertThat(price.get()).isLessThan(duringIt / 5);
  }

  @Test
  void wasteThatBuysAsMuchSpeedKeepsTheLowestPrice() {
    confirm(2_000, 200, 200);

    assertThat(price.get()).isLessThan(1.01 * WastePrice.LOWEST);
  }

  @Test
  void wasteThatBuysLessRaisesThePriceUntilItEnds() {
    confirm(3_000, 200, 100);
    assertThat(price.get()).isGreaterThan(1);

    confirm(2_000, 0, 0);
    assertThat(price.get()).isEqualTo(WastePrice.LOWEST);
  }

  @Test
  void wasteIsAllowedWhileThePredictorIsLearningAndNotOnceItHasStopped() {
    for (int rightOfFive = 0; rightOfFive <= 3; rightOfFive++) {
      guess(500, rightOfFive / 5.0, rightOfFive);
    }
    confirm(2_000, 400, 200);
    assertThat(price.get()).isEqualTo(WastePrice.LOWEST);

    guess(50_000, 0.6, 3);
    confirm(2_000, 400, 200);
    assertThat(price.get()).isGreaterThan(1);
  }

  @Test
  void noGainAllowsAsMuchWasteAsWork() {
    confirm(3_000, 1_000, 900);

    assertThat(price.get()).isGreaterThan(1);
  }
}
