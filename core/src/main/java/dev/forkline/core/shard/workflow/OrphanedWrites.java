package dev.forkline.core.shard.workflow;

import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.WriteId;

/**
 * Stops the writes that no step waits for, although the log says that one does. A leader of release
 * 0.1 left one behind when it evaluated a begun step again, and skipped or failed it. So does the
 * end of a workflow whose write is parked.
 */
public final class OrphanedWrites {
  private OrphanedWrites() {}

  public static void halt(Context context, Writes writes, Runs runs) {
    // The leader that answered the cancel could not stop a notice that it had parked.
    for (WriteDriver notice : writes.unhaltedNotices()) {
      Progress progress = runs.progress(notice.order().id().workflow());
      if (progress != null
          && !notice.order().id().step().equals(WriteId.END_NOTICE)
          && (notice.order().id().servesUndoing()
              ? progress.wasCancelledPlainly()
              : progress.wasCancelled())) {
        notice.halt(true);
      }
    }
    for (WriteDriver write : writes.attached()) {
      WriteId id = write.order().id();
      if (!runs.awaits(id)) {
        write.halt(false);
        Progress progress = runs.progress(id.workflow());
        if (!write.state().stage().isAbandoned()
            && progress != null
            && progress.phase() instanceof Phase.Ended end
            && end.status() == Status.FAILED
            && !end.hidesWrites()) {
          // Only this write can tell a resume that it would be sent twice.
          long resumableUntil = context.endOf(end.at(), end.at() + Program.RESUME_MILLIS);
          context.alarms.make(write::detach).ringBy(resumableUntil + 1);
        } else {
          write.detach();
        }
      }
    }
  }
}
