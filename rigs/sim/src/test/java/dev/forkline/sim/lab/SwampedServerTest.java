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

  /** Any guess moves the count by chance, so the waits must be equal too. */
  @Test
  void ifItStaysDownGuessingFailsNoMoreWorkflows() {
    String slow = "{median: 3, sigma: 0.8}";
    var fields =
        Map.of(
            "server.full",
            "shares",
            "server.load",
            "0.95",
            "server.slots",
            "30",
            "server.namespaces",
            "50",
            "tools.logs",
            slow,
            "tools.metrics",
            slow);
    Comparison run = Comparison.of(Scenario.of(62015, fields), 3, false);

    assertThat(run.guessing().failed()).isLessThanOrEqualTo(run.parallel().failed());
    assertThat(run.guessing()).isEqualTo(run.parallel());
  }
}
