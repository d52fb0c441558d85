package dev.forkline.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import java.util.List;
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
      // These two copy the shapes of real runbooks, which are shorter.
      boolean copied = name.equals("public") || name.equals("searches");
      int least = copied ? 4 : workload.server() == null ? 8 : 5;
      assertThat(workload.runbooks())
          .allSatisfy(r -> assertThat(r.steps()).hasSizeBetween(least, 15));
    }
  }

  @Test
  void peakOnChainIsAboutSeventeenHundredASecond() {
    assertThat(SerialLoad.of(WorkloadFiles.load("chain")).peakRate()).isBetween(1600.0, 1800.0);
  }

  @Test
  void theCeilingLetsAReadPassAPageButNotAScaling() {
    assertThat(run("config", "page", "logs").ceilingSeconds()).isEqualTo(2);
    assertThat(run("config", "scale", "logs").ceilingSeconds()).isEqualTo(3);
    assertThat(run("config", "logs", "check", "page", "ticket").ceilingSeconds()).isEqualTo(3);
  }

  private static SerialRun run(String... tools) {
    var workload = WorkloadFiles.load("incident");
    var steps =
        List.of(tools).stream()
            .map(
                t ->
                    new SerialRun.Step(
                        t, workload.tool(t), new Call("w", t, Map.of()), Map.of(), 1))
            .toList();
    return new SerialRun(steps, Map.of());
  }
}
