package dev.forkline.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayToleranceTest {
  private final DelayTolerance tolerance = new DelayTolerance();
  private long now;
  private long compiledMillis;

  @Test
  void itEndsOnceTheCodeIsCompiledAndTheCoresAreFull() {
    assertThat(afterThreeSeconds(0, 1)).isEqualTo(DelayTolerance.WHILE_COMPILING);
    assertThat(tolerance.times(true)).isEqualTo(1);
    assertThat(afterThreeSeconds(0.4, 0.1)).isEqualTo(DelayTolerance.WITH_IDLE_CORES);
    assertThat(afterThreeSeconds(0.05, 0.1)).isEqualTo(1);
  }

  private double afterThreeSeconds(double idleShare, double compilingShare) {
    for (int i = 0; i < 15; i++) {
      now += Gauges.EVERY_MILLIS;
      compiledMillis += (long) (compilingShare * Gauges.EVERY_MILLIS);
      tolerance.read(idleShare, compiledMillis, now);
    }
    return tolerance.times(false);
  }
}
