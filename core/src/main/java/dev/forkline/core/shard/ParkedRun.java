package dev.forkline.core.shard;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A live workflow that this leader has set aside, because it throws. It evaluates nothing and
 * releases nothing, and leaves the log as it is for a leader that can go on. A cancel ends it.
 */
final class ParkedRun {
  private final Context context;
  private final Writes writes;
  private final WorkflowKey key;
  private final Logbook logbook;
  private final boolean hasParkedWrite;
  private final String step;
  private final String reason;
  private final Runnable onEndCommitted;

  /** Another leader may yet use these, so only its end gives them back. */
  private final Set<KeyMessage.Granted> grants = new LinkedHashSet<>();

  /** {@code step} is empty if it is not known. */
  ParkedRun(
      Services services,
      Submission submission,
      Progress progress,
      String step,
      String cause,
      Runnable onEndCommitted) {
    this.step = step;
    this.onEndCommitted = onEndCommitted;
    context = services.context();
    writes = services.writes();
    key = submission.key();
    hasParkedWrite = writes.whyParked(submission) != null;
    logbook = new Logbook(services, submission, progress, () -> {});
    reason = "it is set aside, because it makes its leader meet a bug (" + cause + ")";
    writes.of(key).forEach(write -> write.watch(this::wake));
    wake();
  }

  Logbook logbook() {
    return logbook;
  }

  Reply.Retrying why() {
    return new Reply.Retrying(
        step, 0, reason + ". Cancel it, or upgrade. That coordinator's log has the details");
  }

  /** Returns false if it has no use for the key. */
  boolean keeps(KeyMessage.Granted grant) {
    grants.add(grant);
    return !logbook.progress().status().isEnded();
  }

  void cancel(String by) {
    if (!isCancelled() && !logbook.progress().status().isEnded()) {
      logbook.stop(by);
      writes.of(key).forEach(write -> write.halt(true));
      wake();
    }
  }

  private boolean isCancelled() {
    Progress.Stop stop = logbook.progress().stop();
    return stop != null && stop.by() != null;
  }

  private void wake() {
    context.soon(this::review);
  }

  private void review() {
    Progress progress = logbook.progress();
    if (progress.status().isEnded()) {
      return;
    }
    Delivery open =
        writes.of(key).stream().filter(write -> !write.state().detached()).findAny().orElse(null);
    Doubt doubt = open == null ? null : open.doubt();
    if (open != null && doubt != null && !(isCancelled() && open.isInDoubtForItsKeyAlone())) {
      if (isCancelled() || progress.doubt() != null) {
        logbook.enter(logbook.doubting(doubt.write().step(), doubt, open::args));
      }
    } else if (isCancelled() && (open == null || !open.isUnderWay())) {
      end(open);
    } else if (open != null && progress.doubt() != null) {
      logbook.enter(Phase.RUNNING);
    }
  }

  private void end(@Nullable Delivery open) {
    boolean applied = open != null && open.state().stage() instanceof Write.Stage.Applied;
    boolean wrote = applied || !logbook.progress().items().isEmpty() || hasParkedWrite;
    if (open != null) {
      open.detach();
    }
    String unshown = wrote ? "; its next step may have made writes that are not shown" : "";
    logbook.end(Status.CANCELLED, null, reason + unshown, List.of(), 0);
    for (KeyMessage.Granted grant : grants) {
      context.tellKeyShard(grant.key(), new KeyMessage.Settled(grant.key(), grant.holder(), null));
    }
    context.journal.eventually(key.namespace(), onEndCommitted);
  }
}
