package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.testkit.KnownBug;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that declare nothing, from a cold start. Time is virtual. */
class SmallServerTest {
  private static Comparison compare(String workload, Map<String, String> fields) {
    return Comparison.of(new Scenario(1, workload, fields), 3, false);
  }

  @ParameterizedTest
  @ValueSource(strings = {"crowd", "overflow", "rush"})
  void guessesDoNoHarm(String workload) {
    Comparison run = compare(workload, Map.of());

    assertThat(run.p50()).isLessThan(1.05);
    assertThat(run.p99()).isLessThan(1.3);
    assertThat(run.guessing().failed() + run.guessing().doubts()).isZero();
  }

  @Test
  void namespacesWithPathsOfTheirOwnStillShareTheServer() {
    Comparison run = compare("crowd", Map.of("server.own_paths", "true"));

    assertThat(run.p50()).isLessThan(1.05);
    assertThat(run.p99()).isLessThan(1.3);
  }

  @ParameterizedTest
  @ValueSource(longs = {91516, 91517, 92360, 92919})
  void guessesAddNoDoubtOnceAServerHasLostCalls(long seed) {
    Comparison run = Comparison.of(Scenario.of(seed, Map.of()), 3, false);

    assertThat(run.guessing().doubts()).isLessThanOrEqualTo(run.parallel().doubts());
  }

  @Test
  @KnownBug("KN6")
  void norDoThoseFromBeforeItsFirstLoss() {
    int added =
        LongStream.of(92415, 92806)
            .mapToObj(seed -> Comparison.of(Scenario.of(seed, Map.of()), 3, false))
            .mapToInt(run -> run.guessing().doubts() - run.parallel().doubts())
            .sum();

    assertThat(added).isNotPositive();
  }

  @Test
  @KnownBug("cold-burst")
  void theMedianIsNoLongerAfterABurstAtAColdServerThatIsNearlyFull() {
    assertThat(Comparison.of(Scenario.of(60428, Map.of()), 3, false).p50()).isLessThan(1.05);
  }
}
