package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeewayTest {
  private final Leeway leeway = new Leeway();
  private long now;
  private long compiledMillis;

  @Test
  void itEndsOnceTheCodeIsCompiledAndTheCoresAreFull() {
    assertThat(afterThreeSeconds(0, 1)).isEqualTo(Leeway.WHILE_COMPILING);
    assertThat(leeway.times(true)).isEqualTo(1);
    assertThat(afterThreeSeconds(0.4, 0.1)).isEqualTo(Leeway.WITH_IDLE_CORES);
    assertThat(afterThreeSeconds(0.05, 0.1)).isEqualTo(1);
  }

  private double afterThreeSeconds(double idleShare, double compilingShare) {
    for (int i = 0; i < 15; i++) {
      now += Gauges.EVERY_MILLIS;
      compiledMillis += (long) (compilingShare * Gauges.EVERY_MILLIS);
      leeway.read(idleShare, compiledMillis, now);
    }
    return leeway.times(false);
  }
}
