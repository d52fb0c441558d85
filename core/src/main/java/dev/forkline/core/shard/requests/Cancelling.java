package dev.forkline.core.shard.requests;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.workflow.Runs;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.runbook.model.Runbook;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Judges a cancel, and passes it to its workflow. */
record Cancelling(Context context, Runs runs, Writes writes) {
  /** Null unless it is refused. */
  @Nullable Reply judge(Request.Cancel cancel, Progress progress) {
    WorkflowKey key = cancel.key();
    List<Write.State> notices = keptNotices(key);
    Reply refusal = act(cancel, progress);
    ProgressLog live = runs.progressLog(key);
    if ((live != null && !Objects.equals(live.progress().stop(), progress.stop()))
        || !keptNotices(key).equals(notices)) {
      Acts.log(context, cancel.by(), Act.Kind.CANCEL, key);
    }
    return refusal;
  }

  private List<Write.State> keptNotices(WorkflowKey key) {
    return writes.unclearedNotices(key).stream().map(WriteDriver::state).toList();
  }

  private @Nullable Reply act(Request.Cancel cancel, Progress progress) {
    boolean bodyCounts =
        (cancel.undo() != null || cancel.flaw() != null) && mayUndo(cancel.key(), progress);
    if (bodyCounts && cancel.flaw() != null) {
      return new Reply.Refused(Reply.Cause.INVALID, cancel.flaw());
    }
    if (!bodyCounts) {
      stop(cancel, false);
      // Even an ended workflow can have these, and the person wants nothing more sent.
      writes.unclearedNotices(cancel.key()).forEach(notice -> notice.halt(true));
      return null;
    }
    if (progress.stop() != null && progress.stop().undo() != null) {
      return null; // A repeat must not revive what a plain cancel has stopped since.
    }
    if (progress.wasCancelled()) {
      return ClientRequests.conflict("A plain cancel came first, so it sends nothing more.");
    }
    if (!progress.status().isEnded()) {
      stop(cancel, true);
      return null;
    }
    return !progress.undone().isEmpty()
        ? null
        : ClientRequests.conflict("It has ended, and has undone nothing.");
  }

  private boolean mayUndo(WorkflowKey key, Progress progress) {
    Runbook runbook = Runbooks.of(key, context.store.submission(key), context, runs);
    return runbook == null
        ? !progress.status().isEnded()
        : runbook.steps().stream().anyMatch(step -> step.undo() != null);
  }

  private void stop(Request.Cancel cancel, boolean undo) {
    Optional.ofNullable(runs.lifecycle(cancel.key())).ifPresent(it -> it.stop(cancel.by(), undo));
  }
}
