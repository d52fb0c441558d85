package dev.forkline.core.shard.workflow;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.history.ValueId;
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
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.OlderTexts;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Progress.OwedNotice;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.TurnState;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Runbook;
import dev.forkline.runbook.Undo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A live workflow that this leader has set aside, because it throws. It takes no step and releases
 * no step's write, and leaves that to a leader that can. A plain cancel ends it, and so does its
 * deadline, unless an undoing is under way or asked for.
 */
public final class ParkedRun {
  private static final String ITEMS_SHOWN = "; the writes of its next step are under \"members\"";
  private static final String ITEMS_UNSHOWN = "; its next step has made writes that are not shown";

  private final Context context;
  private final Writes writes;
  private final ShardMail mail;
  private final Submission submission;
  private final WorkflowKey key;
  private final ProgressLog progressLog;
  private final boolean hasParkedWrite;
  private final boolean mayHaveUndos;
  private final String step;
  private final String reason;
  private final long deadline;
  private final Alarms.Alarm alarm;
  private final @Nullable ParkedNotices notices;
  private final @Nullable Runbook runbook;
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
    runbook = prefix == null ? null : prefix.runbook();
    nonce = submission.nonce();
    context = parts.context();
    writes = parts.writes();
    mail = parts.mail();
    this.submission = ValueId.withoutLargeInput(submission);
    key = submission.key();
    hasParkedWrite = writes.whyParked(submission) != null;
    mayHaveUndos = prefix != null && prefix.mayHaveUndos();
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

  public void cancel(String by, boolean undo) {
    if (!progressLog.progress().wasCancelledPlainly() && !isEnded()) {
      progressLog.stop(by, undo);
      writes.halt(key, progressLog.progress());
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
    move();
    if (notices != null) {
      notices.endRound();
    }
  }

  private void move() {
    if (isEnded() || !settleOwedNotice()) {
      return;
    }
    List<WriteDriver> open =
        writes.of(key).stream().filter(write -> !write.state().detached()).toList();
    Progress progress = progressLog.progress();
    boolean late = context.now() >= deadline && progress.undoing() == null && !progress.asksUndo();
    if (late && !open.isEmpty() && progressLog.progress().stop() == null) {
      progressLog.stop(null, false);
      open.forEach(write -> write.halt(false));
    }
    boolean cancelled = progress.wasCancelledPlainly();
    List<WriteDriver> doubted =
        open.stream()
            .filter(
                write -> write.doubt() != null && !(cancelled && write.isInDoubtForItsKeyAlone()))
            .toList();
    if (!doubted.isEmpty()) {
      show(doubted);
    } else if ((cancelled || late) && open.stream().noneMatch(WriteDriver::isUnderWay)) {
      stop(open);
    } else if (!open.isEmpty() && progressLog.progress().doubt() != null) {
      progressLog.enter(Phase.RUNNING);
    }
  }

  /** Returns whether it may go on. */
  private boolean settleOwedNotice() {
    OwedNotice owed = progressLog.progress().owedNotice();
    if (owed == null) {
      return true;
    }
    if (owed.ofFailure() && !mayTellOfEnd(owed.step(), owed.reason())) {
      return false;
    }
    if (owed.ending() == null
        && !progressLog.progress().silences(owed.step())
        && !tell(false, owed.ofFailure(), owed.step(), owed.reason())) {
      return false;
    }
    progressLog.owe(null);
    if (owed.ofFailure()) {
      end(owed.step(), owed.reason(), false);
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

  private void show(List<WriteDriver> doubted) {
    if (progressLog.progress().turn() instanceof TurnState.Grouped(var members)) {
      showGroup(members, doubted);
      return;
    }
    WriteDriver write = doubted.getFirst();
    Doubt doubt = requireNonNull(write.doubt());
    WriteId id = doubt.write();
    if (isTold(id.step(), doubt)) {
      progressLog.enter(
          id.isUndo()
              ? progressLog.doubtingUndo(indexOfUndo(id), doubt, write::args)
              : progressLog.doubting(id.step(), doubt, write::args));
    }
  }

  /** Without its runbook, a list's first item cannot be told from a single write. */
  private @Nullable Integer indexOfUndo(WriteId undo) {
    boolean ofList =
        runbook == null
            ? undo.item() > 0
            : runbook.steps().stream()
                .anyMatch(it -> it.isForEach() && undo.step().equals(Undo.PREFIX + it.id()));
    return ofList ? Integer.valueOf(undo.item()) : null;
  }

  private void showGroup(List<GroupMember> members, List<WriteDriver> doubted) {
    var numbered = new ArrayList<GroupMember>();
    var shown = new ArrayList<ShownDoubt>();
    for (GroupMember member : members) {
      WriteDriver write = writes.get(new WriteId(key, nonce, member.step(), member.item()));
      Doubt doubt = (write != null && doubted.contains(write)) ? write.doubt() : null;
      if (doubt != null && isTold(member.step(), doubt)) {
        numbered.add(member.doubting(doubt));
        shown.add(numbered.getLast().show(doubt));
      } else {
        numbered.add(member);
      }
    }
    progressLog.noteMembers(numbered);
    progressLog.enter(shown.isEmpty() ? Phase.RUNNING : Phase.Doubting.of(shown));
  }

  /** A later leader takes a doubt that is shown for one that has had its notice. */
  private boolean isTold(String at, Doubt doubt) {
    boolean untold =
        !progressLog.progress().silences(at)
            && progressLog.progress().doubts().stream()
                .noneMatch(shown -> Notices.isSame(shown.ofWrite(), doubt))
            && (doubt.restored() == null || progressLog.isCleared());
    return !untold || tell(true, false, at, doubt.reason());
  }

  private void stop(List<WriteDriver> open) {
    boolean unrecorded =
        hasParkedWrite
            || open.stream()
                .anyMatch(write -> write.state().stage() instanceof Write.Stage.Applied);
    boolean showsWrites = context.hasFormat(Formats.FIFTH);
    Map<WriteId, Write.State> made = writes.unrecorded(submission);
    boolean hasItems = !made.isEmpty() || !progressLog.progress().items().isEmpty();
    String error = reason + (showsWrites ? (hasItems ? ITEMS_SHOWN : "") : unshown(unrecorded));
    if (!progressLog.isCancelled()) {
      error =
          Run.DEADLINE_PASSED
              + (mayHaveUndos ? ", and nothing was undone," : "")
              + " while "
              + error;
    }
    if (!mayTellOfEnd(step, error)
        || (!progressLog.isCancelled() && !tell(false, true, step, error))) {
      return;
    }
    if (showsWrites) {
      boolean grouped = progressLog.progress().turn() instanceof TurnState.Grouped;
      UnrecordedWrites.of(context, made, grouped).forEach(progressLog::addMember);
      open.forEach(WriteDriver::detach);
      tellOfEnd(step, error);
      progressLog.endAside(endStatus(), withCaveat(error), unrecorded);
      onEnded();
    } else {
      open.forEach(WriteDriver::detach);
      end(step, error, unrecorded);
    }
  }

  /** All that an earlier format can say of its writes. */
  private String unshown(boolean unrecorded) {
    if (unrecorded) {
      return OlderTexts.UNRECORDED;
    }
    return progressLog.progress().items().isEmpty() ? "" : ITEMS_UNSHOWN;
  }

  private Status endStatus() {
    Progress progress = progressLog.progress();
    return (progress.undoing() == null ? progress.wasCancelled() : progress.wasCancelledPlainly())
        ? Status.CANCELLED
        : Status.FAILED;
  }

  private String withCaveat(String error) {
    return progressLog.isCancelled() ? error : error + progressLog.caveat();
  }

  private OwedNotice newsOfEnd(String at, String error) {
    return OwedNotice.ofEnd(endStatus(), at, error, progressLog.isCleared());
  }

  /** It is asked before {@code on_failure} is sent, since the end must follow that at once. */
  private boolean mayTellOfEnd(String at, String error) {
    return notices == null || notices.isReady(newsOfEnd(at, error));
  }

  private void tellOfEnd(String at, String error) {
    OwedNotice news = newsOfEnd(at, error);
    if (notices != null) {
      notices.sendNow(news);
    } else if (unloaded.wants(news)) {
      LostNotices.loseUnsent(
          context,
          new WriteId(key, nonce, WriteId.END_NOTICE, 0),
          null,
          "its workflow cannot be loaded");
    }
  }

  private void end(String at, String error, boolean unrecorded) {
    tellOfEnd(at, error);
    progressLog.end(
        endStatus(), null, unrecorded ? error : withCaveat(error), unrecorded, List.of(), 0, null);
    onEnded();
  }

  private void onEnded() {
    alarm.clear();
    // The history that a restore has lost may have used them.
    SharedKey.Receipt receipt =
        progressLog.isCleared() || !context.hasFormat(Formats.SIXTH)
            ? null
            : SharedKey.Receipt.ofALostWrite(context.now());
    for (KeyMessage.Granted grant : grants) {
      mail.tellKeyShard(grant.key(), new KeyMessage.Settled(grant.key(), grant.holder(), receipt));
    }
    context.pendingFacts.eventually(key.namespace(), onEndCommitted);
  }
}
