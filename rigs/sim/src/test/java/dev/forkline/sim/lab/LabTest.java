package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.core.state.Mode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Time is virtual, so these figures are the same on every machine. */
class LabTest {
  private static List<Sample> run(String name, Mode mode) {
    return run(name, mode, "60");
  }

  private static List<Sample> run(String name, Mode mode, String warmup) {
    var workload = WorkloadFiles.load(name, Map.of("warmup", warmup, "measure", "40"));
    return Lab.run(new Setup(workload, 1, 10, mode, Guessing.DEFAULT, Tactics.ALL, 2, true));
  }

  @Test
  void serialModeMatchesTheOracle() {
    Figures serial = Figures.of(run("chain", Mode.SERIAL));

    assertThat(serial.p50()).isCloseTo(1, within(0.005));
    assertThat(serial.calls()).isEqualTo(1);
  }

  @Test
  void loopsPollsWaitsAndEndsTakeAsLongAsTheOracleSays() {
    Figures serial = Figures.of(run("remedy", Mode.SERIAL));

    assertThat(serial.mean()).isCloseTo(1, within(0.01));
    assertThat(serial.calls()).isCloseTo(1, within(0.005));
  }

  @Test
  void guessingBeatsTheParallelModeAndRepeatsExactly() {
    List<Sample> guessed = run("incident", Mode.SPECULATIVE);

    assertThat(Figures.of(guessed).p50())
        .isGreaterThan(1.2 * Figures.of(run("incident", Mode.PARALLEL)).p50());
    assertThat(run("incident", Mode.SPECULATIVE)).isEqualTo(guessed);
  }

  @Test
  void scoutsShortenAChainBehindAWriteOrAWait() {
    assertThat(Figures.of(run("aftermath", Mode.SPECULATIVE)).p50()).isGreaterThan(1.16);
    assertThat(Figures.of(run("aftermath", Mode.SPECULATIVE, "200")).p50()).isGreaterThan(1.4);
  }

  @Test
  void aToolThatOnlyGivesHintsDoesNotRunOutOfBudget() {
    assertThat(gainOnASmallAdvance("[]")).isGreaterThan(1.08 * gainOnASmallAdvance("[hint]"));
  }

  private static double gainOnASmallAdvance(String without) {
    var workload =
        WorkloadFiles.load(
            "triage-advised", Map.of("warmup", "60", "measure", "40", "without", without));
    var guessing = new Guessing(true, Guessing.DEFAULT_BUDGET, false);
    return Figures.of(
            Lab.run(new Setup(workload, 1, 10, Mode.SPECULATIVE, guessing, Tactics.ALL, 2, true)))
        .mean();
  }
}
