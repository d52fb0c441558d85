package dev.forkline.core.shard.workflow;

import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.model.Runbook;

/** What can be read of a workflow that cannot be loaded, with nothing compiled. */
record UnloadedProgram(
    long deadline, boolean tellsOfFailure, boolean tellsOfDoubt, boolean tellsOfEnd) {
  static final UnloadedProgram UNREADABLE = new UnloadedProgram(Alarms.NEVER, false, false, false);

  static UnloadedProgram of(Context context, Submission submission, Program program) {
    var source = program.runbook().tree();
    return new UnloadedProgram(
        context.deadline(submission, Runbook.deadlineMillisOf(program.runbook())),
        !submission.dryRun() && source.hasNonNull("on_failure"),
        !submission.dryRun() && source.hasNonNull("on_doubt"),
        !submission.dryRun() && source.hasNonNull("on_end"));
  }

  boolean wants(OwedNotice news) {
    if (news.asking() != null) {
      return true; // It is owed only if its approval has one.
    }
    return news.ending() != null ? tellsOfEnd : news.ofFailure() ? tellsOfFailure : tellsOfDoubt;
  }
}
