package dev.forkline.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.audit.Auditor;
import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Workload;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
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
  void aLateWorkflowMayStillMakeEachWriteOfItsSerialRunOnce() {
    var oracle = new Oracle(new World(workload, 1));
    var arrival = new Arrivals(workload, 1, "w").atOnce(1).findFirst().orElseThrow();
    var verdict = new Auditor(oracle, 1).audit(arrival, 0, WorkflowState.UNANSWERED, List.of());
    tally.add(new Outcome(arrival, 0, 0, 1, false, List.of(), verdict));
    var last = oracle.run(arrival).calls().getLast();
    long args = Draw.hash(last.call().args());
    var write =
        new CallRecord(last.id(), last.call().tool(), args, null, false, 1, 1, 2, 200, true, "r");

    tally.addLeftovers(id, List.of(write));
    assertThat(tally.checks().lines()).singleElement().asString().startsWith("LATE");
    tally.addLeftovers(id, List.of(write, write));
    tally.addLeftovers(id, List.of(PAGE));
    assertThat(tally.checks().mismatches()).isEqualTo(2);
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
