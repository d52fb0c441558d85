package dev.forkline.core.speculation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WastePriceTest {
  private final WastePrice price = new WastePrice();

  /** Each step needs a second of its tool's time. */
  private void confirm(int steps, double wastedMillis, double savedMillis) {
    for (int step = 0; step < steps; step++) {
      price.confirmed(1_000, 1_000 - savedMillis);
      price.settle(wastedMillis, savedMillis);
    }
  }

  @Test
  void wasteThatBuysAsMuchSpeedKeepsTheLowestPrice() {
    confirm(2_000, 200, 200);

    assertThat(price.get()).isLessThan(1.01 * WastePrice.LOWEST);
  }

  @Test
  void wasteThatBuysLessRaisesThePriceUntilItEnds() {
    confirm(2_000, 200, 100);
    assertThat(price.get()).isGreaterThan(1);

    confirm(2_000, 0, 0);
    assertThat(price.get()).isEqualTo(WastePrice.LOWEST);
  }

  @Test
  void noGainAllowsAsMuchWasteAsWork() {
    confirm(2_000, 1_000, 900);

    assertThat(price.get()).isGreaterThan(1);
  }
}
