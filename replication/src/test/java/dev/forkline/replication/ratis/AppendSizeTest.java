package dev.forkline.replication.ratis;

import static dev.forkline.replication.ratis.AppendSize.LEAST_BYTES;
import static dev.forkline.replication.ratis.AppendSize.MOST_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendSizeTest {
  private static final long MILLI = 1_000_000;

  private AppendSize size = new AppendSize(300 * MILLI, 8L << 30);

  private long settleOn(long roundTripMillis, long bytesPerMilli) {
    for (int i = 0; i < 20; i++) {
      size.answered(size.bytes(), (roundTripMillis + size.bytes() / bytesPerMilli) * MILLI);
    }
    return size.bytes();
  }

  @Test
  void aFarFollowerOnAWideLineGetsTheMost() {
    assertThat(settleOn(100, 50_000)).isEqualTo(MOST_BYTES);
  }

  @Test
  void aRequestShrinksToWhatANarrowerLineCarriesInTime() {
    settleOn(100, 50_000);

    assertThat(settleOn(100, 5_000)).isBetween(950_000L, 1_050_000L);
    assertThat(settleOn(100, 500)).isEqualTo(LEAST_BYTES);
  }

  @Test
  void aSmallHeapGetsOneRecordAtATime() {
    size = new AppendSize(300 * MILLI, 256 << 20);

    assertThat(settleOn(100, 50_000)).isEqualTo(LEAST_BYTES);
  }

  @Test
  void heartbeatsChangeNothingButAFailureDoes() {
    settleOn(100, 50_000);

    size.answered(100, 100 * MILLI);
    assertThat(size.bytes()).isEqualTo(MOST_BYTES);
    size.failed();
    assertThat(size.bytes()).isEqualTo(LEAST_BYTES);
  }
}
