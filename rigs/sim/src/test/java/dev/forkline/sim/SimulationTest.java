package dev.forkline.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.sim.world.Race;
import dev.forkline.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  @Test
  void promisesHoldInAQuickShareOfSeeds() {
    // That one comes in about 3 seeds of 1,000, so it is left to the longer run.
    assertThat(kept(0, 2_000).unreached()).isSubsetOf(Race.WAKES_PAST_WINDOW);
  }

  @Test
  @Tag("long")
  void promisesHoldInManyMoreSeedsThatReachEveryRace() {
    assertThat(kept(2_000, 50_000).unreached()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      longs = {
        180_579,
        324_133,
        747_162,
        20_053_978,
        20_104_639,
        20_179_949,
        20_296_602,
        30_016_574,
        30_072_587,
        30_126_300,
        30_135_911,
        30_172_044,
        500_027_198,
        500_177_764,
        500_429_231,
        500_561_945,
        500_752_953,
        500_809_498
      })
  void promisesHoldInTheRarestSeeds(long seed) {
    assertThat(kept(seed, 1).seeds()).isOne();
  }

  @Test
  @KnownBug("dropped-pause")
  void theRetryAfterOfAnEarlierLeadersDroppedReadIsKept() {
    assertThat(kept(30_139_896, 1).seeds()).isOne();
  }

  private static Campaign kept(long first, long count) {
    Campaign campaign = Campaign.run(first, count, THREADS, 5);
    assertThat(campaign.failures()).as("replay one with: forkline sim --replay SEED").isEmpty();
    return campaign;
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
