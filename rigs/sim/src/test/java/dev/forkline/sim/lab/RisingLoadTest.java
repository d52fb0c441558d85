package dev.forkline.sim.lab;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.oracle.SerialLoad;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.core.port.Catalog.Guessing;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.core.state.Mode;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * One roomy gateway takes quick reads, slow reads and writes, from a cold start. Time is virtual.
 */
class RisingLoadTest {
  @Test
  void guessesDoNotWaitForTheSlowestCallsToProveEachLoad() {
    Workload workload = WorkloadFiles.load("incident", Map.of("warmup", "30", "measure", "20"));
    double rate = 0.02 * SerialLoad.of(workload).peakRate();
    var met = new Congestion();
    var setup =
        new Setup(workload, 1, rate, Mode.SPECULATIVE, Guessing.DEFAULT, Tactics.ALL, 3, true);

    int workflows = Lab.run(setup, met).size();

    assertThat((double) met.during(30, Integer.MAX_VALUE).guessed / workflows).isGreaterThan(3);
  }
}
