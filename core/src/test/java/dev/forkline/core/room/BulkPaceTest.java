package dev.forkline.core.room;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkPaceTest {
  private static final long ENDLESS = 1L << 50;
  private static final int MIB = 1 << 20;

  private final BulkPace pace = new BulkPace();

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 400})
  void itFindsWhatTheNodeCanDoAndKeepsTheDelayShort(int capacityMib) {
    BulkPace.Bill bill = pace.bill("heavy", ENDLESS, () -> {});
    double perMilli = capacityMib * MIB / 1_000.0;
    double done = 0;
    long delayMillis = 0;
    for (int tick = 0; tick < 600; tick++) {
      pace.advance(100, delayMillis);
      done = Math.min((double) bill.paidBytes(), done + 100 * perMilli);
      delayMillis = (long) ((bill.paidBytes() - done) / perMilli);
      assertThat(delayMillis).isLessThan(400);
    }
    assertThat(done).isGreaterThan(0.75 * 60_000 * perMilli);
  }

  @Test
  void namespacesShareItEquallyAndEachFinishesItsOldestWorkFirstHoweverLateTheNodeIs() {
    BulkPace.Bill oldest = pace.bill("heavy", ENDLESS, () -> {});
    BulkPace.Bill younger = pace.bill("heavy", ENDLESS, () -> {});
    BulkPace.Bill other = pace.bill("other", ENDLESS, () -> {});
    long saved = oldest.paidBytes();
    for (int tick = 0; tick < 600; tick++) {
      pace.advance(100, 10_000);
    }
    assertThat(younger.paidBytes()).isZero();
    assertThat(other.paidBytes()).isGreaterThan(100L * MIB);
    assertThat((double) other.paidBytes() / (oldest.paidBytes() - saved)).isBetween(0.8, 1.25);

    oldest.cancel();
    pace.advance(100, 0);
    assertThat(younger.paidBytes()).isPositive();
  }
}
