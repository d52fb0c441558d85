package dev.forkline.core.speculation;

import static dev.forkline.core.port.Catalog.Guessing.DEFAULT_BUDGET;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Ledger ledger = new Ledger();

  private void confirm(int steps, String tool, int refutedForEach) {
    for (int step = 0; step < steps; step++) {
      ledger.add(tool, new Ledger.Bill(1, refutedForEach, 0), DEFAULT_BUDGET);
    }
  }

  @Test
  void wasteRaisesEveryPriceUntilNeededCallsHavePaidForIt() {
    confirm(1_000, "logs", 1);
    assertThat(ledger.surcharge("config", false)).isGreaterThan(2);

    confirm(1_000, "logs", 0);
    assertThat(ledger.surcharge("config", false)).isEqualTo(1);
  }

  @Test
  void toolThatNearsItsOwnBudgetGetsDearAlone() {
    for (int workflow = 0; workflow < 500; workflow++) {
      confirm(1, "logs", 2);
      confirm(9, "config", 0);
    }

    assertThat(ledger.surcharge("logs", false)).isGreaterThan(2);
    assertThat(ledger.surcharge("config", false)).isEqualTo(1);
  }
}
