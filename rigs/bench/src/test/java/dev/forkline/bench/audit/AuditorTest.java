package dev.forkline.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.forkline.bench.cluster.WorkflowState;
import dev.forkline.bench.oracle.Oracle;
import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.tools.Micros;
import dev.forkline.bench.workload.Arrivals;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.WorkloadFiles;
import dev.forkline.bench.workload.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Every call takes a second, and each test says when the serial run's calls reach their tools. */
class AuditorTest {
  private static final String LOOP =
      "{id: a, tool: patch, for_each: '[1, 2, 3]', at_once: 2, args: {n: '${{ item }}'}}";

  @Test
  void aReadMadeDuringAWaitMayNotBeCommitted() {
    var steps = "{id: a, tool: logs}, {id: b, wait: 5}, {id: c, tool: kube}";
    assertThat(audit(steps, 0, 6)).isEmpty();
    assertThat(audit(steps, 0, 5.5))
        .containsExactly("step c: it reached the tool before step b was over");
  }

  @Test
  void aReadMadeDuringAPollMayNotBeCommitted() {
    var steps = "{id: a, tool: logs, until: 'true', every: 5}, {id: b, tool: kube}";
    assertThat(audit(steps, 0, 1)).isEmpty();
    assertThat(audit(steps, 0, 0.5))
        .containsExactly("step b: it reached the tool before step a was over");
  }

  @Test
  void aGroupWaitsForTheStepsBeforeItAndHoldsBackThoseAfterIt() {
    var steps =
        "{id: a, tool: logs}, {together: [{id: b, tool: page}, {id: c, tool: chat}]}, {id: d, tool: chat}";
    assertThat(audit(steps, 0, 1.5, 1, 2.5)).isEmpty();
    assertThat(audit(steps, 0, 1.5, 0.5, 2))
        .containsExactly(
            "step c: it reached the tool before step a was answered",
            "step d: it reached the tool before step b was answered");
  }

  @Test
  void onlySoManyItemsMayLeaveAtOnce() {
    assertThat(audit(LOOP, 0, 0, 1)).isEmpty();
    assertThat(audit(LOOP, 0, 0, 0))
        .containsExactly("step a: it reached the tool before step a was answered");
  }

  @Test
  void anItemMayTakeEffectOnlyOnce() {
    assertThat(audit(LOOP, 0, 0, 1, 2))
        .containsExactly("step a: the write took effect more than once");
  }

  /** Times beyond the serial run's calls repeat its last one. */
  private static List<String> audit(String steps, double... arrivals) {
    var workload =
        WorkloadFiles.load("remedy", Map.of("runbooks", "[{name: r, steps: [" + steps + "]}]"));
    var oracle = new Oracle(new World(workload, 1));
    var arrival = new Arrivals(workload, 1, "w").atOnce(1).toList().getFirst();
    var run = oracle.run(arrival);
    var records = new ArrayList<CallRecord>();
    for (int i = 0; i < arrivals.length; i++) {
      var step = run.calls().get(Math.min(i, run.calls().size() - 1));
      long at = Micros.of(arrivals[i]);
      long args = Draw.hash(step.call().args());
      records.add(
          new CallRecord(
              step.id(),
              step.call().tool(),
              args,
              null,
              false,
              at,
              at,
              at + Micros.of(1),
              200,
              step.tool().writes(),
              step.id()));
    }
    var entries = run.turns().stream().map(AuditorTest::entry).toList();
    var state = new WorkflowState("completed", entries, null, null, null, null);
    return new Auditor(oracle, 1).audit(arrival, 0, state, records).problems();
  }

  private static WorkflowState.Entry entry(SerialRun.Turn turn) {
    var args = shown(turn, step -> step.call().args());
    var output =
        shown(
            turn,
            step -> {
              var reply = new HashMap<>(step.reply());
              reply.put("request_id", step.id());
              return reply;
            });
    return new WorkflowState.Entry(
        turn.spec().id(), "completed", args, output, null, null, false, null, null);
  }

  private static @Nullable Object shown(
      SerialRun.Turn turn, Function<SerialRun.Step, Object> part) {
    var parts = turn.shown().stream().map(part);
    return turn.spec().forEach() == null ? parts.findFirst().orElse(null) : parts.toList();
  }
}
