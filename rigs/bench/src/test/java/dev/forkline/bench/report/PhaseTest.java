package dev.forkline.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.audit.Verdict;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.WorkloadFiles;
import java.util.List;
import org.junit.jupiter.api.Test;

class PhaseTest {
  private static CallRecord call(String tool, long from, long to, int status) {
    boolean applied = tool.equals("page");
    return new CallRecord(tool, tool, 1, null, false, from, from, to, status, applied, "r" + from);
  }

  private static Outcome outcome(long ended, List<CallRecord> committed, List<CallRecord> all) {
    var arrival = new Arrivals(WorkloadFiles.load("chain"), 1, "w").atOnce(1).findFirst();
    var verdict = new Verdict(new SerialRun(List.of(), null), committed, 0, 0, List.of(), null);
    return new Outcome(arrival.orElseThrow(), 0, 0, ended, false, all, verdict);
  }

  @Test
  void thePhasesFollowTheChainThatEndedLastAndAddUpToTheWait() {
    var first = call("logs", 1, 101, 200);
    var hidden = call("config", 2, 50, 200);
    var failed = call("metrics", 104, 124, 503);
    var again = call("metrics", 134, 334, 200);
    var page = call("page", 339, 739, 200);
    var wasted = call("check", 3, 900, 200);
    var all = List.of(first, hidden, wasted, failed, again, page);

    assertThat(Phase.split(outcome(746, List.of(first, hidden, again, page), all)))
        .containsExactly(1, 300, 3, 5, 400, 30, 7);
  }

  @Test
  void theSlowestOfSeveralGeneratorsAreShownApart() {
    var total = new Phases.Sum();
    for (int count : new int[] {99, 1}) {
      var sum = new Phases.Sum();
      var calls = List.of(call("logs", 0, count == 1 ? 9_000_000 : 1_000_000, 200));
      for (int i = 0; i < count; i++) {
        sum.add(outcome(calls.getFirst().ended(), calls, calls), 0);
      }
      total.add(sum.phases());
    }
    assertThat(total.text()).containsPattern("reads, at their tools.* 1.080 +1.000 +9.000\n");
  }
}
