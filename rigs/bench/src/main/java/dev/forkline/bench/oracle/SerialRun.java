package dev.forkline.bench.oracle;

import dev.forkline.bench.workload.Call;
import dev.forkline.bench.workload.ToolSpec;
import java.util.List;
import java.util.Map;

/** What a workflow must commit. {@code calls} holds the steps that were not skipped, in order. */
public record SerialRun(List<Step> calls, Map<String, Object> output) {

  /** {@code seconds} is what the tool spends on the step, attempts that go wrong included. */
  public record Step(
      String id, ToolSpec tool, Call call, Map<String, Object> answer, double seconds) {}

  /** The wait of an engine that runs one step at a time and takes no time itself. */
  public double seconds() {
    return calls.stream().mapToDouble(Step::seconds).sum();
  }

  /** The wait with every guess right and no overhead, up to the commit of the first n calls. */
  public double ceilingSeconds(int n) {
    var ends = new double[n];
    double committed = 0;
    for (int i = 0; i < n; i++) {
      var step = calls.get(i);
      double start = step.tool().writes() ? committed : 0;
      for (int earlier = 0; earlier < i; earlier++) {
        if (calls.get(earlier).tool().holdsBack(step.call().tool())) {
          start = Math.max(start, ends[earlier]);
        }
      }
      ends[i] = start + step.seconds();
      committed = Math.max(committed, ends[i]);
    }
    return committed;
  }

  public double ceilingSeconds() {
    return ceilingSeconds(calls.size());
  }

  /** The position of the first write in {@code calls}, or -1. */
  public int firstWrite() {
    return calls.stream().map(step -> step.tool().writes()).toList().indexOf(true);
  }
}
