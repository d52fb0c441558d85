package dev.forkline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  @Test
  void promisesHoldInAQuickShareOfSeedsThatReachesEveryRace() {
    assertKept(Campaign.run(0, 2_000, THREADS, 5));
  }

  @Test
  @Tag("long")
  void promisesHoldInManyMoreSeeds() {
    assertKept(Campaign.run(2_000, 50_000, THREADS, 5));
  }

  private static void assertKept(Campaign campaign) {
    assertThat(campaign.failures()).as("replay one with: forkline sim --replay SEED").isEmpty();
    assertThat(campaign.unreached()).isEmpty();
  }

  @Test
  void theSameSeedTellsTheSameStoryTwice() {
    assertThat(trace(0)).isNotEqualTo(trace(1));
    for (long seed = 0; seed < 60; seed++) {
      assertThat(trace(seed)).as("seed %d", seed).isEqualTo(trace(seed));
    }
  }

  @Test
  void tracingASeedDoesNotChangeIt() {
    for (long seed = 0; seed < 60; seed++) {
      assertThat(Simulation.run(seed, _ -> {})).isEqualTo(Simulation.run(seed, null));
    }
  }

  private static List<String> trace(long seed) {
    var lines = new ArrayList<String>();
    Simulation.run(seed, lines::add);
    return lines;
  }
}
