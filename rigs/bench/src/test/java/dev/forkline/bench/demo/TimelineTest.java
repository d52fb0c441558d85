package dev.forkline.bench.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.audit.Verdict;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.report.Outcome;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TimelineTest {
  @Test
  void tellsRightGuessesFromWrongOnesAndNamesTheMistake() {
    var workload = WorkloadFiles.load("chain");
    var arrival = new Arrivals(workload, 1, "w").atOnce(1).findFirst().orElseThrow();
    var run = new Oracle(new World(workload, 1)).run(arrival);
    var second = run.calls().get(1).call().args();
    var first = call("r1", run.calls().get(0).call().args(), false, 0, 16);
    var wrong =
        call("r2", Map.of("query", "" + second.get("query"), "subject", "nope"), true, 0, 8);
    var redone = call("r2", second, false, 16, 32);
    var right = call("r3", run.calls().get(2).call().args(), true, 0, 4);
    var verdict = new Verdict(run, List.of(first, redone, right), 0, 0, List.of(), null);

    var timeline =
        new Timeline(
            new Outcome(arrival, 0, 0, 32, false, List.of(right, redone, wrong, first), verdict),
            1);

    assertThat(timeline.hasRightAndWrongGuesses()).isTrue();
    assertThat(timeline.draw())
        .containsSubsequence(
            "|================                |\n",
            "|xxxxxxxx                        | wrong guess: nope, not " + second.get("subject"),
            "|                ================|\n",
            "|++++                            | right guess");
  }

  private static CallRecord call(
      String step, Map<String, Object> args, boolean speculative, long from, long to) {
    return new CallRecord(
        step, "logs", Draw.hash(args), args, speculative, from, from, to, 200, false, "");
  }
}
