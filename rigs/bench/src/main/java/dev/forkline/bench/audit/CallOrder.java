package dev.forkline.bench.audit;

import dev.forkline.bench.oracle.SerialRun;
import dev.forkline.bench.tools.CallRecord;
import dev.forkline.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a workflow has committed, each of which must have waited for some earlier ones.
 */
final class CallOrder {
  /** A wait is timed on the cluster's clock, in whole milliseconds, and measured on the tools'. */
  private static final long WAIT_SLACK_MICROS = 20_000;

  private final Workload workload;
  private final List<CallRecord> committed = new ArrayList<>();
  private int beforeGroup;
  private String barrier = "";
  private long barrierEnd = Long.MIN_VALUE;
  private long lastEnd;

  /** {@code due} is when the workflow was scheduled to arrive. */
  CallOrder(Workload workload, long due) {
    this.workload = workload;
    lastEnd = due;
  }

  List<CallRecord> committed() {
    return committed;
  }

  /** Returns what is wrong with the time of the next committed call, if anything is. */
  @Nullable String add(SerialRun.Step step, CallRecord record) {
    beforeGroup = step.beside() ? beforeGroup : committed.size();
    String problem =
        record.arrived() < barrierEnd
            ? "it reached the tool before step " + barrier + " was over"
            : null;
    for (var earlier : committed.subList(0, beforeGroup)) {
      if (problem == null
          && record.arrived() < earlier.ended()
          && (step.tool().writes() || workload.tool(earlier.tool()).holdsBack(record.tool()))) {
        problem = "it reached the tool before step " + earlier.step() + " was answered";
      }
    }
    // Only the tools' own clock counts, once there is a reading of it.
    lastEnd = committed.isEmpty() ? record.ended() : Math.max(lastEnd, record.ended());
    committed.add(record);
    return problem;
  }

  /** No later call may pass this step, which ends so long after all the calls before it. */
  void addBarrier(String step, long micros) {
    lastEnd += Math.max(0, micros - WAIT_SLACK_MICROS);
    barrier = step;
    barrierEnd = lastEnd;
  }
}
