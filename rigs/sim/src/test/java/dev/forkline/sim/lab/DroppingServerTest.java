package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server that declares nothing and drops calls, from a cold start. Time is virtual. */
class DroppingServerTest {
  @Test
  void guessesPutNoWriteInDoubtAtAServerThatDropsCalls() {
    Comparison run = Comparison.of(Scenario.of(70481, Map.of()), 3, false);

    assertThat(run.guessing().doubts()).isLessThanOrEqualTo(run.parallel().doubts());
  }
}
