package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server that shares its processor among all calls, from a cold start. Time is virtual. */
class SwampedServerTest {
  /** Fifty namespaces have a budget of retries each, which together would keep the server down. */
  @Test
  void aServerThatABurstTakesPastItsTimeOutRecoversInBothModes() {
    Comparison run = Comparison.of(Scenario.of(60195, Map.of("server.load", "0.95")), 3, false);

    assertThat(run.parallel().failed()).isZero();
    assertThat(run.guessing().failed()).isZero();
  }
}
