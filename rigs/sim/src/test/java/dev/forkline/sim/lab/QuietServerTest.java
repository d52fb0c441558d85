package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Tools with no limit, which get one alert in 6.5 s. Time is virtual. */
class QuietServerTest {
  private static final Map<String, String> QUIET =
      Map.of("rate", "0.155", "warmup", "2000", "measure", "9000");

  private static double medianInParallelMode(Map<String, String> fields) {
    return Comparison.of(new Scenario(140001, "incident", fields), 3, false).parallel().p50();
  }

  /** Three reads in a thousand fail, so the median workflow meets no failure itself. */
  @Test
  @KnownBug("stray-failures")
  void strayFailuresDoNotSlowTheOtherWorkflows() {
    var flawless = new HashMap<>(QUIET);
    for (String tool : List.of("logs", "check", "metrics", "config", "page", "scale", "ticket")) {
      flawless.put("tools." + tool + ".fails", "0");
      flawless.put("tools." + tool + ".loses", "0");
    }

    assertThat(medianInParallelMode(QUIET)).isLessThan(1.05 * medianInParallelMode(flawless));
  }
}
