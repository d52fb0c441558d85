package dev.forkline.core.shard.workflow;

import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.ShardMail;
import dev.forkline.core.shard.writes.LostNotices;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.OlderTexts;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A live workflow that this leader has set aside, because it throws. It takes no step and releases
 * no step's write, and leaves that to a leader that can. A cancel or its deadline ends it.
 */
public final class ParkedRun {
  private static final String ITEMS_UNSHOWN = "; its next step has made writes that are not shown";

  private final Context context;
  private final Writes writes;
  private final ShardMail mail;
  private final WorkflowKey key;
  private final ProgressLog progressLog;
  private final boolean hasParkedWrite;
  private final String step;
  private final String reason;
  private final long deadline;
  private final Alarms.Alarm alarm;
  private final @Nullable ParkedNotices notices;
  private final UnloadedProgram unloaded;
  private final String nonce;
  private final Runnable onEndCommitted;

  /** Another leader may yet use these, so only its end gives them back. */
  private final Set<KeyMessage.Granted> grants = new LinkedHashSet<>();

  /** {@code prefix} is null if it cannot be loaded. Only {@code unloaded} is then known of it. */
  ParkedRun(
      RunParts parts,
      Submission submission,
      Progress progress,
      @Nullable Prefix prefix,
      UnloadedProgram unloaded,
      String cause,
      Runnable onEndCommitted) {
    this.onEndCommitted = onEndCommitted;
    this.unloaded = unloaded;
    nonce = submission.nonce();
    context = parts.context();
    writes = parts.writes();
    mail = parts.mail();
    key = submission.key();
    hasParkedWrite = writes.whyParked(submission) != null;
    progressLog = parts.progressLog(submission, progress, () -> {});
    step = prefix == null ? "" : prefix.isWhole() ? "output" : prefix.next().id();
    reason = "it is set aside, because it makes its leader meet a bug (" + cause + ")";
    long due = prefix == null ? unloaded.deadline() : prefix.deadline();
    // No workflow fails while its write's outcome is unknown, and a parked write learns nothing.
    deadline = writes.hasParkedUnknown(submission) ? Alarms.NEVER : due;
    alarm = context.alarms.make(this::review);
    notices = prefix == null ? null : new ParkedNotices(parts, prefix, progressLog, this::wake);
    alarm.ringBy(deadline);
    writes.of(key).forEach(write -> write.watch(this::wake));
    wake();
  }

  ProgressLog progressLog() {
    return progressLog;
  }

  public Reply.Retrying why() {
    return new Reply.Retrying(
        step, 0, reason + ". Cancel it, or upgrade. That coordinator's log has the details");
  }

  /** Returns false if it has no use for the key. */
  public boolean keeps(KeyMessage.Granted grant) {
    grants.add(grant);
    return !isEnded();
  }

  public void cancel(String by) {
    if (!progressLog.isCancelled() && !isEnded()) {
      progressLog.stop(by);
      writes.of(key).forEach(write -> write.halt(true));
      wake();
    }
  }

  private boolean isEnded() {
    return progressLog.progress().status().isEnded();
  }

  private void wake() {
    context.soon(this::review);
  }

  private void review() {
    if (isEnded() || !settleOwedNotice()) {
      return;
    }
    WriteDriver open =
        writes.of(key).stream().filter(write -> !write.state().detached()).findAny().orElse(null);
    boolean late = context.now() >= deadline;
    if (late && open != null && progressLog.progress().stop() == null) {
      progressLog.stop(null);
      open.halt(false);
    }
    boolean cancelled = progressLog.isCancelled();
    Doubt doubt = open == null ? null : open.doubt();
    if (open != null && doubt != null && !(cancelled && open.isInDoubtForItsKeyAlone())) {
      show(doubt, open);
    } else if ((cancelled || late) && (open == null || !open.isUnderWay())) {
      stop(open);
    } else if (open != null && progressLog.progress().doubt() != null) {
      progressLog.enter(Phase.RUNNING);
    }
  }

  /** Returns whether it may go on. */
  private boolean settleOwedNotice() {
    OwedNotice owed = progressLog.progress().owedNotice();
    if (owed == null) {
      return true;
    }
    if (!progressLog.isCancelled() && !tell(false, owed.ofFailure(), owed.step(), owed.reason())) {
      return false;
    }
    progressLog.owe(null);
    if (owed.ofFailure()) {
      end(owed.reason(), false);
    }
    return !isEnded();
  }

  /** Returns false if the notice is still to be sent. */
  private boolean tell(boolean cleared, boolean ofFailure, String at, String why) {
    var news = new OwedNotice(ofFailure, at, why, cleared || progressLog.isCleared());
    if (notices != null) {
      return notices.send(news);
    }
    // Until its deadline, that is left to a leader that can load it.
    boolean late = context.now() >= deadline;
    if (late && unloaded.wants(news)) {
      var notice = new WriteId(key, nonce, WriteId.NOTICE_PREFIX + context.nextName(), 0);
      LostNotices.loseUnsent(context, notice, null, "its workflow cannot be loaded");
    }
    return late;
  }

  /** A later leader takes a doubt that is shown for one that has had its notice. */
  private void show(Doubt doubt, WriteDriver write) {
    boolean untold =
        !progressLog.isCancelled()
            && !Notices.isSame(progressLog.progress().doubt(), doubt)
            && (doubt.restored() == null || progressLog.isCleared());
    if (!untold || tell(true, false, step, doubt.reason())) {
      progressLog.enter(progressLog.doubting(doubt.write().step(), doubt, write::args));
    }
  }

  private void stop(@Nullable WriteDriver open) {
    boolean unrecorded =
        hasParkedWrite || (open != null && open.state().stage() instanceof Write.Stage.Applied);
    String unshown =
        unrecorded
            ? OlderTexts.UNRECORDED
            : progressLog.progress().items().isEmpty() ? "" : ITEMS_UNSHOWN;
    String error = reason + unshown;
    if (!progressLog.isCancelled()) {
      error = Run.DEADLINE_PASSED + " while " + error;
      if (!tell(false, true, step, error)) {
        return;
      }
    }
    if (open != null) {
      open.detach();
    }
    end(error, unrecorded);
  }

  private void end(String error, boolean unrecorded) {
    alarm.clear();
    progressLog.end(
        progressLog.isCancelled() ? Status.CANCELLED : Status.FAILED,
        null,
        error,
        unrecorded,
        List.of(),
        0);
    for (KeyMessage.Granted grant : grants) {
      mail.tellKeyShard(grant.key(), new KeyMessage.Settled(grant.key(), grant.holder(), null));
    }
    context.pendingFacts.eventually(key.namespace(), onEndCommitted);
  }
}
