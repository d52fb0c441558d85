package dev.forkline.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class TallyTest {
  private static final CallRecord PAGE =
      new CallRecord("wake", "page", 1, null, false, 1, 1, 2, 200, true, "req-1");

  private final Workload workload = WorkloadFiles.load("chain");
  private final String id = new Arrivals(workload, 1, "w").atOnce(1).findFirst().orElseThrow().id();
  private final Tally tally = new Tally(workload, 1, 0);

  @Test
  void aWriteAfterTheAuditIsAMismatch() {
    tally.addLeftovers(id, List.of(PAGE));
    assertThat(tally.checks().lines()).singleElement().asString().startsWith("MISMATCH");
  }

  @Test
  void theWriteOfAnUncheckedWorkflowIsAMismatchOnlyIfDoubled() {
    tally.unchecked(id, "no record");
    tally.addLeftovers(id, List.of(PAGE));
    assertThat(tally.checks().lines()).containsExactly("UNCHECKED " + id + ": no record");
    assertThat(tally.checks().passed()).isFalse();

    tally.addLeftovers(id, List.of(PAGE, PAGE));
    assertThat(tally.checks().mismatches()).isOne();
  }
}
