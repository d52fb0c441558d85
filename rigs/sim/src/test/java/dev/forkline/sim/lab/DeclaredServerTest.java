package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A small server with a declared limit, from a cold start. Time is virtual. */
class DeclaredServerTest {
  @Test
  void guessesPutNoWriteInDoubtAtAServerThatDropsCallsOnceItsLimitIsDeclared() {
    Comparison run = Comparison.of(Scenario.of(70481, Map.of("server.declared", "true")), 3, false);

    assertThat(run.guessing().doubts()).isLessThanOrEqualTo(run.parallel().doubts());
  }
}
