package dev.forkline.faults.check;

import dev.forkline.faults.record.Call;
import dev.forkline.faults.record.Clock;
import dev.forkline.faults.record.Fault;
import dev.forkline.faults.record.Rule;
import dev.forkline.faults.record.WorkflowIds;
import dev.forkline.faults.workload.Tool;
import dev.forkline.faults.workload.ToolStep;
import java.time.Duration;
import java.util.List;

/**
 * Promise 1, for an entry that is shown as shared. {@link ReadRules} hold of its call as of any.
 */
record SharingRules(History history, Cohort cohort, SerialRun run, List<Fault> faults) {
  /** A reply's age counts from when its worker has read it, which the tool cannot see. */
  private static final long DELIVERY_MICROS = Clock.micros(Duration.ofMillis(500));

  void check() {
    for (Turn turn : run.own()) {
      if (turn.entry().has("shared")) {
        history
            .verdict()
            .tally(
                followsWrite(turn)
                    ? "reads shared after a write"
                    : "reads shared before any write");
        boolean allowed = turn.step() instanceof ToolStep step && step.tool().isShared();
        history.check(Rule.SHARED_READ_IS_ALLOWED, allowed && !isSerial(history), turn.entry());
        turn.used().forEach(this::check);
      }
    }
  }

  private void check(Call call) {
    long wanted = history.firstAsked();
    boolean mayBeOlder =
        Tool.named(call.tool()) != Tool.PULSE && !WorkflowIds.isResumed(history.id());
    long slack =
        faults.stream()
                .anyMatch(fault -> fault.delaysMessages() && fault.overlaps(call.arrived(), wanted))
            ? Clock.micros(Tool.TIMEOUT)
            : DELIVERY_MICROS;
    history.check(
        Rule.SHARED_READ_IS_ALLOWED,
        cohort.history(call.workflow()).stream().noneMatch(SharingRules::isSerial)
            && call.replied() + slack >= wanted - Clock.micros(Tool.SHARE_FOR)
            && (mayBeOlder || call.arrived() >= wanted),
        "asked at",
        wanted,
        "and shares",
        call);
  }

  private boolean followsWrite(Turn turn) {
    return run.ownBefore(turn).stream()
        .anyMatch(it -> it.step() instanceof ToolStep step && step.tool().writes());
  }

  private static boolean isSerial(History workflow) {
    return workflow.mode().equals("serial");
  }
}
