package dev.forkline.core.shard.requests;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.workflow.Run;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.model.Runbook;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds the runbook of a workflow that may be running, parked or ended. */
final class Runbooks {
  private Runbooks() {}

  /** Null if its history has gone, or if it is set aside since that cannot be compiled. */
  static @Nullable Runbook of(
      WorkflowKey key, @Nullable Submission submission, Context context, Runs runs) {
    Run run = runs.get(key);
    if (run != null) {
      return run.prefix().runbook();
    }
    Program program = submission == null ? null : context.programOf(submission);
    return context
        .node
        .quarantine()
        .surviving(
            key,
            () -> Optional.ofNullable(program).map(it -> Runbook.of(it.runbook())),
            _ -> Optional.<Runbook>empty())
        .orElse(null);
  }
}
