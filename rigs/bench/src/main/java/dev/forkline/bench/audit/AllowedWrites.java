package dev.forkline.bench.audit;

import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Draw;
import dev.forkline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The writes that one workflow may make, and how often. It holds no reply, so it is small. */
public final class AllowedWrites {
  private final Workload workload;
  private final Map<Write, Integer> effects = new HashMap<>();

  private record Write(String step, String tool, long argsHash) {}

  AllowedWrites(Workload workload, String workflow, List<SerialRun.Turn> turns) {
    this.workload = workload;
    for (var turn : turns) {
      for (var step : turn.calls()) {
        var call = step.call();
        if (step.tool().writes() && call.workflow().equals(workflow)) {
          effects.merge(new Write(step.id(), call.tool(), Draw.hash(call.args())), 1, Integer::sum);
        }
      }
    }
  }

  /** What is wrong with the writes among all the workflow's calls. */
  public List<String> problemsIn(List<CallRecord> calls) {
    var problems = new ArrayList<String>();
    var effectsLeft = new HashMap<>(effects);
    for (var record : calls) {
      if (!workload.tool(record.tool()).writes()) {
        continue;
      }
      var write = new Write(record.step(), record.tool(), record.argsHash());
      var step = "step " + record.step() + ": ";
      if (!effectsLeft.containsKey(write) || record.speculative()) {
        problems.add(step + record.tool() + " got a write that the serial run does not make");
      } else if (record.applied() && effectsLeft.merge(write, -1, Integer::sum) == -1) {
        problems.add(step + "the write took effect more than once");
      }
    }
    return problems;
  }
}
