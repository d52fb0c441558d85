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
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.GroupMember;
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
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.model.Undo;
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
public final class ParkedRun implements Lifecycle.Stepper {
  private static final String ITEMS_SHOWN = "; the writes of its next step are under \"members\"";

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
  private final ParkedNotices notices;
  final Lifecycle lifecycle;
  private final @Nullable Runbook runbook;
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
    runbook = prefix == null ? null : prefix.runbook();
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
    notices = new ParkedNotices(parts, submission, prefix, unloaded, deadline, this::wake);
    lifecycle = new Lifecycle(parts, key, progressLog, notices, this);
    alarm.ringBy(deadline);
    writes.of(key).forEach(write -> write.watch(this::wake));
    wake();
  }

  public Reply.Retrying why() {
    return new Reply.Retrying(
        step, 0, reason + ". Cancel it, or upgrade. That coordinator's log has the details");
  }

  /** Returns false if it has no use for the key. */
  public boolean keeps(KeyMessage.Granted grant) {
    grants.add(grant);
    return !lifecycle.isEnded();
  }

  @Override
  public void wake() {
    context.soon(this::review);
  }

  private void review() {
    if (!lifecycle.isEnded() && lifecycle.settleOwedNotice()) {
      move();
    }
    notices.giveBack();
  }

  private void move() {
    List<WriteDriver> open =
        writes.of(key).stream().filter(write -> !write.state().detached()).toList();
    Progress progress = progressLog.progress();
    boolean late = context.now() >= deadline && progress.undoing() == null && !progress.asksUndo();
    if (!open.isEmpty()) {
      lifecycle.heedDeadline(deadline);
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
      endAside(open);
    } else if (!open.isEmpty() && progressLog.progress().doubt() != null) {
      progressLog.enter(Phase.RUNNING);
    }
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
              : progressLog.doubting(id.step(), withUndoQuestion(doubt), write::args));
    }
  }

  /** It cannot tell which steps stand, and without its runbook any may have an undo. */
  private Doubt withUndoQuestion(Doubt doubt) {
    boolean undoes = runbook == null || runbook.steps().stream().anyMatch(it -> it.undo() != null);
    return undoes && doubt.restored() != null && !progressLog.isCleared()
        ? doubt.adding(Doubt.undoQuestion("its writes"))
        : doubt;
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
      WriteDriver write =
          writes.get(new WriteId(key, submission.nonce(), member.step(), member.item()));
      Doubt doubt = (write != null && doubted.contains(write)) ? write.doubt() : null;
      if (doubt != null && isTold(member.step(), doubt)) {
        numbered.add(member.doubting(doubt));
        shown.add(numbered.getLast().show(withUndoQuestion(doubt)));
      } else {
        numbered.add(member);
      }
    }
    progressLog.noteMembers(numbered);
    progressLog.enter(shown.isEmpty() ? Phase.RUNNING : Phase.Doubting.of(shown));
  }

  /** It owes none, since a notice that no leader can send would hold up all that follows. */
  private boolean isTold(String at, Doubt doubt) {
    return (doubt.restored() != null && !progressLog.isCleared())
        || lifecycle.noticeDoubt(at, doubt, false);
  }

  /**
   * Its notices are not owed, but sent in the move that ends it. A leader that can run it would end
   * it after an owed one without showing its last writes, and a resume would then repeat those.
   */
  private void endAside(List<WriteDriver> open) {
    boolean unrecorded =
        hasParkedWrite
            || open.stream()
                .anyMatch(write -> write.state().stage() instanceof Write.Stage.Applied);
    Map<WriteId, Write.State> made = writes.unrecorded(submission);
    boolean hasItems = !made.isEmpty() || !progressLog.progress().items().isEmpty();
    boolean fails = !progressLog.isCancelled();
    String late = Lifecycle.DEADLINE_PASSED + (mayHaveUndos ? ", and nothing was undone," : "");
    String error = (fails ? late + " while " : "") + reason + (hasItems ? ITEMS_SHOWN : "");
    Status status = lifecycle.statusOfFailure();
    OwedNotice ofEnd = OwedNotice.ofEnd(status, step, error, progressLog.isCleared());
    OwedNotice ofFailure = lifecycle.newsOfFailure(step, error);
    if (!notices.isReady(ofEnd) || (fails && !notices.isReady(ofFailure))) {
      return;
    }
    if (fails) {
      notices.send(ofFailure, ofFailure.cleared());
    }
    boolean grouped = progressLog.progress().turn() instanceof TurnState.Grouped;
    UnrecordedWrites.of(context, made, id -> id.isUndo() ? indexOfUndo(id) != null : grouped)
        .forEach(progressLog::addMember);
    open.forEach(WriteDriver::detach);
    notices.send(ofEnd, ofEnd.cleared());
    progressLog.endAside(status, fails ? error + progressLog.caveat() : error, unrecorded);
    onEnded();
  }

  @Override
  public void close(Status status, @Nullable Json output, @Nullable String error) {
    progressLog.end(status, output, error, List.of(), 0, null);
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
