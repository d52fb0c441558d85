package dev.forkline.core.shard.writes;

import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;
import java.util.concurrent.atomic.AtomicLong;

/** Finds in a workflow's history when it left a write in doubt, which halted that write. */
final class CarriedOn {
  private CarriedOn() {}

  /**
   * {@link Alarms#NEVER} if the history does not tell. Neither the workflow's end nor the record of
   * a list that may have shrunk does, since {@code OrphanedWrites} were still sent after those.
   */
  static long at(Store store, WriteId write) {
    Submission submission = store.submission(write.workflow());
    Progress progress = store.progress(write.workflow());
    if (write.item() > 0
        || progress == null
        || submission == null
        || !submission.nonce().equals(write.nonce())) {
      return Alarms.NEVER;
    }
    var at = new AtomicLong(Alarms.NEVER);
    store.eachStep(
        write.workflow(),
        0,
        progress.committed(),
        step -> {
          if (step.id().equals(write.step()) && step.result() == StepRecord.Result.IN_DOUBT) {
            at.set(step.timing().confirmedAt());
          }
        });
    return at.get();
  }
}
