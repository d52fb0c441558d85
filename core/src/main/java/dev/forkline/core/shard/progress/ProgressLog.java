package dev.forkline.core.shard.progress;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.history.ValueId;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Fact;
import dev.forkline.core.state.GroupMember;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.LockStanding;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.RequestPause;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.TurnState;
import dev.forkline.core.state.Undoing;
import dev.forkline.core.state.WriteId;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One workflow's progress. Each change goes to the journal, and to those who wait for it. */
public final class ProgressLog {
  /** Each progress repeats them. An older one can still be settled through its key's holder. */
  private static final int MAX_CARRIED_DOUBTS = 100;

  private final Context context;
  private final ArgsPortions portions;
  private final ProgressListener listener;
  private final Submission submission;
  private final Runnable wake;

  /** One for each step that is known to be committed; 0 for those of earlier leaders. */
  private final List<Long> committedAt;

  private Progress progress;
  private Progress.@Nullable Numbering numbering;
  private boolean hurried;

  /** How many of the items the log has in facts that no later one can replace. */
  private int itemsLogged;

  public ProgressLog(
      Context context,
      ArgsPortions portions,
      ProgressListener listener,
      Submission submission,
      Progress progress,
      Runnable wake) {
    this.context = context;
    this.portions = portions;
    this.listener = listener;
    this.submission = ValueId.withoutLargeInput(submission);
    this.progress = progress;
    this.wake = wake;
    committedAt = new ArrayList<>(Collections.nCopies(progress.committed(), 0L));
    numbering = progress.numbering();
    itemsLogged = progress.items().size();
  }

  public Progress progress() {
    return progress;
  }

  /** False if the cluster of a backup may have gone on with it, and made any of its writes. */
  public boolean isCleared() {
    return context.isCleared(progress.clearedFor());
  }

  /** Follows the error of a workflow that fails. */
  public String caveat() {
    return isCleared() && !progress.hasUnaskedMember(context.node.catalog().restore())
        ? ""
        : " (after a restore; the old cluster may have got further)";
  }

  public boolean isCancelled() {
    return progress.wasCancelled();
  }

  /** What follows a confirmed step. */
  public enum Sequel {
    NEXT_TURN,
    /** Another step of its group. */
    SAME_TURN,
    FAILURE
  }

  /** {@code discarded} is asked once the step is committed. */
  public void addStep(Step step, StepRecord record, Sequel sequel, IntSupplier discarded) {
    context.pendingFacts.record(
        namespace(),
        new Fact.StepCommitted(submission.key(), progress.committed(), record),
        record.bytes());
    context.pendingFacts.eventually(
        namespace(),
        () -> {
          committedAt.add(context.now());
          observe(new Effect.Observation.StepCommitted(record, step.tool(), discarded.getAsInt()));
        });
    numbering = null;
    if (sequel != Sequel.SAME_TURN) {
      progress = progress.withTurn(TurnState.NONE);
    }
    if (progress.signals() != null && sequel != Sequel.FAILURE) {
      progress = progress.withSignalBodies(it -> it.index() == step.index() ? null : it.body());
    }
    // A failed step keeps its items, so that resuming it repeats none of their writes.
    List<StepRecord> items = sequel == Sequel.NEXT_TURN ? List.of() : progress.items();
    update(progress.committed() + 1, Phase.RUNNING, items, progress.stop());
  }

  /** Logs that the steps before this one have no entries. No client sees a change. */
  public void passTo(int step) {
    progress = progress.passingTo(step);
    log();
  }

  /** Logs one finished write of a {@code for_each} step, or one undo. */
  public void addItem(StepRecord item) {
    add(item, Phase.RUNNING);
  }

  public void addSignal(KeptSignal signal) {
    progress =
        progress.withSignals(
            Stream.concat(progress.allSignals().stream(), Stream.of(signal)).toList());
    log();
    context.pendingFacts.eventually(namespace(), () -> lightenSignal(signal.step()));
    wake.run();
  }

  /** With only the store's stand-in, no later progress logs its body again. */
  private void lightenSignal(String signalled) {
    Progress stored = context.store.progress(submission.key());
    KeptSignal kept = stored == null ? null : stored.signalFor(signalled);
    if (kept != null && kept.body() != null) {
      progress =
          progress.withSignalBodies(
              it -> it.index() == kept.index() && it.body() != null ? kept.body() : it.body());
    }
  }

  /** Logs one settled write of a group. The others' doubts stand. */
  public void addMember(StepRecord item) {
    add(item, progress.phase());
  }

  /** Logs which writes of a group are unsettled, if that is news. */
  public void noteMembers(List<GroupMember> open) {
    if (!open.equals(progress.members())) {
      progress = progress.withTurn(new TurnState.Grouped(open));
      log();
    }
  }

  private void add(StepRecord item, Phase phase) {
    var items = new ArrayList<>(progress.items());
    items.add(item);
    update(progress.committed(), phase, List.copyOf(items), progress.stop());
    lightenOnceCommitted();
  }

  /** It can wait for days with its items or its doubt, so it keeps only the store's stand-ins. */
  private void lightenOnceCommitted() {
    if (portions.isLarge(progress.bytes())) {
      context.pendingFacts.eventually(namespace(), this::lighten);
    }
  }

  private void lighten() {
    Progress stored = context.store.progress(submission.key());
    if (stored == null || stored.committed() != progress.committed()) {
      return;
    }
    if (stored.phase() instanceof Phase.Doubting && shows(stored.phase())) {
      progress = progress.withPhase(stored.phase());
    }
    List<StepRecord> later = progress.items().stream().skip(stored.items().size()).toList();
    progress = progress.withItems(Stream.concat(stored.items().stream(), later.stream()).toList());
  }

  /** Logs how far the read whose turn it is has come, if that is news. No client waits for it. */
  public void noteReads(@Nullable List<Progress.Retry> retries, Progress.@Nullable Round round) {
    if (!Objects.equals(retries, progress.retries()) || !Objects.equals(round, progress.round())) {
      progress = progress.withTurn(new TurnState.Reading(retries, round));
      log();
    }
  }

  public void notePauses(List<RequestPause> running) {
    progress = progress.withPauses(running.isEmpty() ? null : running);
    log();
  }

  /** Whether this entry is committed. If not, that is hurried, and the workflow is woken for it. */
  public boolean awaitCommit(int entry) {
    if (entry >= committedAt.size() && !hurried) {
      hurried = true;
      context.pendingFacts.then(
          namespace(),
          () -> {
            hurried = false;
            wake.run();
          });
    }
    return entry < committedAt.size();
  }

  /** The phase that shows this doubt. Its arguments are read only if it is news. */
  public Phase doubting(String step, Doubt doubt, Supplier<Json> args) {
    numbering = Progress.Numbering.next(numbering, doubt);
    Doubt numbered = doubt.plus(numbering.offset());
    return shows(new Phase.Doubting(step, numbered))
        ? progress.phase()
        : new Phase.Doubting(step, numbered.withArgs(args.get()));
  }

  /** When the item whose turn it is began to wait for its key, if the log says. */
  public @Nullable Long keyWaitedSince() {
    Progress.KeyWait wait = progress.keyWait();
    return wait != null && wait.item() == progress.items().size()
        ? Long.valueOf(wait.since())
        : null;
  }

  /** It is logged with the phase that follows. */
  public void noteKeyWait(@Nullable Long since) {
    var wait = since == null ? null : new Progress.KeyWait(progress.items().size(), since);
    progress = progress.withTurn(new TurnState.Writing(progress.numbering(), wait));
  }

  /** After a restore, a later item of the same step can still show a doubt. */
  public void carryOnPast(Doubt doubt) {
    numbering = Progress.Numbering.past(numbering, doubt);
  }

  /** Notes a doubt that still holds a shared key. It is logged with the item or the step. */
  public void remember(WriteId own, Doubt doubt) {
    String step = own.step();
    int item = own.item();
    var all = new ArrayList<>(requireNonNullElse(progress.carriedDoubts(), List.of()));
    all.removeIf(known -> known.step().equals(step) && known.item() == item);
    all.add(new Progress.CarriedDoubt(step, item, doubt.write(), doubt.attempt()));
    int from = Math.max(0, all.size() - MAX_CARRIED_DOUBTS);
    progress = progress.withCarriedDoubts(List.copyOf(all.subList(from, all.size())));
  }

  public boolean remembers(Doubt doubt) {
    List<Progress.CarriedDoubt> all = progress.carriedDoubts();
    return all != null
        && all.stream()
            .anyMatch(it -> it.write().equals(doubt.write()) && it.attempt() == doubt.attempt());
  }

  public void enter(Phase phase) {
    if (!shows(phase)) {
      List<Phase> news = newsIn(phase);
      update(progress.committed(), phase, progress.items(), progress.stop());
      context.pendingFacts.eventually(
          namespace(), () -> news.forEach(it -> observe(new Effect.Observation.Entered(it))));
      if (phase instanceof Phase.Doubting) {
        lightenOnceCommitted();
      }
    }
  }

  /** Operators hear once of each doubt of a group, however often the others change. */
  private List<Phase> newsIn(Phase phase) {
    if (!(phase instanceof Phase.Doubting(_, _, var ofGroup)) || ofGroup == null) {
      return List.of(phase);
    }
    return ofGroup.stream()
        .filter(it -> !progress.doubts().contains(it))
        .<Phase>map(it -> Phase.Doubting.of(List.of(it)))
        .toList();
  }

  boolean shows(Phase phase) {
    return withoutArgs(phase).equals(withoutArgs(progress.phase()));
  }

  /** A write's arguments never change, and a new leader may have only their stand-in. */
  private static Phase withoutArgs(Phase phase) {
    return phase instanceof Phase.Doubting(var step, var doubt, var ofGroup)
        ? new Phase.Doubting(step, doubt.withoutArgs(), ofGroup)
        : phase;
  }

  public void owe(Progress.@Nullable OwedNotice notice) {
    progress = progress.withOwedNotice(notice);
    log();
  }

  /** {@code by} is null for its deadline. */
  public void stop(@Nullable String by, boolean undo) {
    Progress.UndoWish wish =
        undo ? Progress.UndoWish.STANDS : progress.asksUndo() ? Progress.UndoWish.OVERRULED : null;
    update(
        progress.committed(),
        progress.phase(),
        progress.items(),
        new Progress.Stop(by, context.now(), wish));
  }

  public void winLock() {
    LockStanding lock = requireNonNull(progress.lock());
    progress =
        progress.withLock(
            new LockStanding(
                lock.key(), context.now(), null, context.restoreId(), lock.passedTo()));
    update(progress.committed(), Phase.RUNNING, progress.items(), progress.stop());
  }

  /** It is logged with the end that follows. */
  public void skipFor(String holder) {
    progress =
        progress.withLock(new LockStanding(requireNonNull(progress.lock()).key(), null, holder));
  }

  /** It is logged with the stop that follows. */
  public void passLockTo(String successor) {
    progress = progress.withLock(requireNonNull(progress.lock()).passingTo(successor));
  }

  /** Null unless it is cancelled for that. */
  public @Nullable String whyLockWasLost() {
    LockStanding lock = progress.lock();
    return lock == null || lock.passedTo() == null
        ? null
        : "its lock had passed to %s, so it had probably ended before a majority was lost"
            .formatted(lock.passedTo());
  }

  public void beginUndoing(Undoing.@Nullable Failure cause) {
    numbering = null;
    progress = progress.withTurn(TurnState.NONE).withUndoing(new Undoing(cause, null));
    update(progress.committed(), Phase.RUNNING, progress.items(), progress.stop());
  }

  /** Like {@link #doubting}. Each step's undos number their attempts from 1. */
  public Phase doubtingUndo(@Nullable Integer index, Doubt doubt, Supplier<Json> args) {
    String step = doubt.write().step();
    if (numbering != null && !numbering.write().step().equals(step)) {
      numbering = null;
    }
    progress = progress.withUndoing(new Undoing(requireNonNull(progress.undoing()).cause(), index));
    return doubting(step, doubt, args);
  }

  /**
   * A person has said that the cluster of the backup made none of its later writes. The open
   * members of a group are not later, so they still ask.
   */
  public void clear() {
    if (!isCleared() && progress.members() != null) {
      noteMembers(
          progress.openMembers().stream().map(it -> it.askingAfter(context.restoreId())).toList());
    }
    progress = progress.withClearedFor(context.restoreId());
    log();
  }

  public void end(
      Status status,
      @Nullable Json output,
      @Nullable String error,
      List<Phase.Discarded> discarded,
      long savedByGuessing,
      @Nullable Step unfinished) {
    if (progress.lock() != null) {
      context.pendingFacts.then(namespace(), () -> {}); // The next in line waits for this commit.
    }
    Phase.Stopped stopped =
        unfinished != null && context.hasFormat(Formats.SIXTH)
            ? new Phase.Stopped(
                unfinished.id(),
                unfinished.tool() == null || !(progress.phase() instanceof Phase.Running))
            : null;

    enter(
        new Phase.Ended(
            status,
            output,
            error,
            context.now(),
            discarded,
            List.copyOf(committedAt),
            savedByGuessing,
            status == Status.FAILED ? Boolean.FALSE : null,
            null,
            stopped));
  }

  /** Ends a workflow that is set aside, whose items then show its last writes. */
  public void endAside(Status status, String error, boolean unrecorded) {
    Boolean unresumable = status == Status.FAILED ? Boolean.valueOf(unrecorded) : null;
    List<Long> times = List.copyOf(committedAt);
    enter(
        new Phase.Ended(
            status, null, error, context.now(), List.of(), times, 0L, unresumable, true, null));
  }

  /** Logs a new workflow's first progress, with any items that it inherits. */
  public void begin() {
    itemsLogged = 0;
    log();
    lightenOnceCommitted();
  }

  private void log() {
    Progress logged = logItems() ? progress.withItems(List.of()) : progress;
    context.pendingFacts.record(
        namespace(),
        submission.key(),
        new Fact.Advanced(submission.key(), submission.runbook(), submission.startedAt(), logged),
        logged.bytes());
  }

  /** Logs only the items that are new, if the format allows. Returns whether it did. */
  private boolean logItems() {
    List<StepRecord> items = progress.items();
    boolean untouched = items.isEmpty() && itemsLogged == 0;
    itemsLogged = Math.min(itemsLogged, items.size());
    if (untouched) {
      return false;
    }
    List<StepRecord> added = List.copyOf(items.subList(itemsLogged, items.size()));
    context.pendingFacts.record(
        namespace(),
        new Fact.ItemsChanged(submission.key(), progress.committed(), itemsLogged, added),
        added.stream().mapToLong(StepRecord::bytes).sum());
    itemsLogged = items.size();
    return true;
  }

  private void update(
      int committed, Phase phase, List<StepRecord> items, Progress.@Nullable Stop stop) {
    TurnState turn =
        numbering == null ? progress.turn() : new TurnState.Writing(numbering, progress.keyWait());
    progress = progress.movedTo(committed, phase, items, stop, turn);
    log();
    listener.onChange(submission.key(), progress);
  }

  private String namespace() {
    return submission.key().namespace();
  }

  private void observe(Effect.Observation what) {
    context.emit(new Effect.Observe(submission, what));
  }
}
