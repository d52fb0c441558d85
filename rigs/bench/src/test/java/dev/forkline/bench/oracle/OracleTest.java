package dev.forkline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OracleTest {
  @Test
  void everyBuiltInWorkloadCanBeRunSerially() {
    for (var name : WorkloadFiles.BUILT_IN) {
      var workload = WorkloadFiles.load(name);
      var oracle = new Oracle(new World(workload, 1));
      assertThat(new Arrivals(workload, 1, "w").atOnce(300).map(oracle::run))
          .allMatch(run -> run.ceilingSeconds() <= run.seconds() + 1e-9 && run.seconds() > 0);
      // These copy the shapes of real runbooks, which are shorter.
      boolean copied =
          name.equals("public") || name.equals("searches") || workload.incidents() != null;
      int least = copied ? 4 : workload.server() == null ? 8 : 5;
      assertThat(workload.runbooks())
          .allSatisfy(r -> assertThat(r.entries()).hasSizeBetween(least, 15));
    }
  }

  @Test
  void peakOnChainIsAboutSeventeenHundredASecond() {
    assertThat(SerialLoad.of(WorkloadFiles.load("chain")).peakRate()).isBetween(1600.0, 1800.0);
  }

  @Test
  void theCeilingLetsAReadPassAPageButNotAScaling() {
    assertThat(
            run("{id: a, tool: config}, {id: b, tool: page}, {id: c, tool: logs}").ceilingSeconds())
        .isEqualTo(2);
    assertThat(
            run("{id: a, tool: config}, {id: b, tool: scale}, {id: c, tool: logs}")
                .ceilingSeconds())
        .isEqualTo(3);
    assertThat(
            run("{id: a, tool: config}, {id: b, tool: logs}, {id: c, tool: page}, {id: d, tool: ticket}")
                .ceilingSeconds())
        .isEqualTo(3);
  }

  @Test
  void noReadPassesAWait() {
    var run = run("{id: a, tool: logs}, {id: b, wait: 5}, {id: c, tool: logs}");
    assertThat(run.ceilingSeconds()).isEqualTo(7);
    assertThat(run.toolSeconds()).isEqualTo(2);
  }

  @Test
  void aPollGoesOnUntilThePatchHasTakenEffect() {
    var run =
        run(
            "{id: a, tool: patch}, {id: b, tool: kube, args: {query: ready}, until: output.ready, every: 11}");
    assertThat(run.turns().getLast().calls())
        .extracting(round -> round.answer().get("ready"))
        .containsExactly(false, true);
    assertThat(run.seconds()).isEqualTo(14);
  }

  @Test
  void writesSideBySideShortenOnlyTheCeiling() {
    var run =
        run(
            """
        {together: [{id: a, tool: page}, {id: b, tool: chat}]},
        {id: c, tool: patch, for_each: '[1, 2, 3]', at_once: 2, args: {n: '${{ item }}'}}
        """);
    assertThat(run.seconds()).isEqualTo(5);
    assertThat(run.ceilingSeconds()).isEqualTo(3);
  }

  @Test
  void nothingFollowsAnEnd() {
    assertThat(
            run("{id: a, if: 'false', end: completed}, {id: b, end: completed}, {id: c, tool: page}")
                .turns())
        .extracting(SerialRun.Turn::skipped)
        .containsExactly(true, false);
  }

  /** Every call takes a second. */
  private static SerialRun run(String steps) {
    var workload =
        WorkloadFiles.load(
            "remedy",
            Map.of("latency", "[1, 1]", "runbooks", "[{name: r, steps: [" + steps + "]}]"));
    return new Oracle(new World(workload, 1))
        .run(new Arrivals(workload, 1, "w").atOnce(1).toList().getFirst());
  }
}
