package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a workflow that changes. The components that belong to one kind of turn are stored
 * side by side, but change only together, as a {@link TurnState}.
 *
 * @param request a digest of the submitted request, which outlives the history
 * @param committed how many steps are committed
 * @param items the finished writes of the {@code for_each} step or the group whose turn it is, and
 *     then its undos
 * @param stop set once no further write may be released
 * @param numbering set once the step whose turn it is has shown a doubt
 * @param clearedFor the id of the {@link Restore} after which its writes need no person's word
 * @param retries the reads of the step whose turn it is that have failed so far
 * @param round set while the step whose turn it is polls
 * @param carriedDoubts the latest doubts about shared keys that its steps have carried on past
 * @param owedNotice a notice whose cause is logged, and whose write is not yet
 * @param keyWait set once the step whose turn it is has shown another write's doubt
 * @param pauses those that tools have asked of its reads, for this step and later ones
 * @param members the writes that go side by side in this turn, and are not among the items yet
 * @param signals the first for each step that has had one
 * @param passed how many steps before the next one have no entry, since their rounds did not run
 */
public record Progress(
    String request,
    int committed,
    Phase phase,
    List<StepRecord> items,
    @Nullable Stop stop,
    @Nullable Numbering numbering,
    @Since(Formats.SECOND) @Nullable String clearedFor,
    @Since(Formats.THIRD) @Nullable List<Retry> retries,
    @Since(Formats.THIRD) @Nullable Round round,
    @Since(Formats.THIRD) @Nullable List<CarriedDoubt> carriedDoubts,
    @Since(Formats.THIRD) @Nullable OwedNotice owedNotice,
    @Since(Formats.THIRD) @Nullable KeyWait keyWait,
    @Since(Formats.FOURTH) @Nullable List<RequestPause> pauses,
    @Since(Formats.FOURTH) @Nullable List<GroupMember> members,
    @Since(Formats.SIXTH) @Nullable Undoing undoing,
    @Since(Formats.SIXTH) @Nullable LockStanding lock,
    @Since(Formats.SIXTH) @Nullable List<KeptSignal> signals,
    @Since(Formats.SIXTH) @Nullable Integer passed) {

  public Progress(
      String request, int committed, Phase phase, List<StepRecord> items, @Nullable Stop stop) {
    this(
        request, committed, phase, items, stop, null, null, null, null, null, null, null, null,
        null, null, null, null, null);
  }

  /**
   * One item's read fails at {@code until}.
   *
   * @param tool the digest of the definition that was called
   * @param notBefore the end of its pause in the third format, which has no {@code pauses}; else 0
   * @param waitingSince from when on a next leader counts none of the time, or 0
   * @param abandoned an attempt whose outcome no longer counts
   * @param tries how many attempts have been made
   * @param sparedMillis for how long its failures have been put down to guesses
   */
  @Since(Formats.THIRD)
  public record Retry(
      int item,
      String tool,
      long until,
      long notBefore,
      long waitingSince,
      @Nullable CallId abandoned,
      @Nullable Integer tries,
      @Since(Formats.FIFTH) @Nullable Long sparedMillis) {
    private static final int BYTES = 215;
  }

  /** When that item began to wait for its shared key. It shares a write whose window ends later. */
  @Since(Formats.THIRD)
  public record KeyWait(int item, long since) {}

  /** A poll's next round, and by how much guesses that crowded it out have moved its end. */
  @Since(Formats.THIRD)
  public record Round(int number, long dueAt, @Nullable Long crowdedMillis) {}

  /** The item is the step's own. With a shared key, {@code write} may be another workflow's. */
  @Since(Formats.THIRD)
  public record CarriedDoubt(String step, int item, WriteId write, int attempt) {
    /** The attempt that a person names to resolve it through this workflow. */
    public int number() {
      return Doubt.numberOf(item, attempt);
    }
  }

  /**
   * @param ofFailure false if it tells of a doubt or an approval
   * @param cleared false if the cluster of a backup may have sent it
   * @param ending set if it is {@code on_end}, and then nothing else is left to do
   * @param asking set if it is an approval's {@code notify}
   */
  @Since(Formats.THIRD)
  public record OwedNotice(
      boolean ofFailure,
      String step,
      String reason,
      boolean cleared,
      @Since(Formats.SIXTH) @Nullable Status ending,
      @Since(Formats.SIXTH) @Nullable Boolean asking) {
    public OwedNotice(boolean ofFailure, String step, String reason, boolean cleared) {
      this(ofFailure, step, reason, cleared, null, null);
    }

    public static OwedNotice ofApproval(String step, boolean cleared) {
      return new OwedNotice(false, step, "", cleared, null, true);
    }

    public static OwedNotice ofEnd(
        Status status, String step, @Nullable String error, boolean cleared) {
      return new OwedNotice(true, step, error == null ? "" : error, cleared, status, null);
    }
  }

  /**
   * One step can show doubts about several writes: its items, or a shared key's successive holders.
   * It counts on across them, so that a repeated resolve cannot settle a write that it was not
   * about.
   *
   * @param offset is added to the numbers of this write's attempts
   * @param highest the highest number that the step has shown
   */
  public record Numbering(WriteId write, int offset, int highest) {
    /** The numbering under which to show this doubt. */
    public static Numbering next(@Nullable Numbering last, Doubt doubt) {
      int highest = last == null ? 0 : last.highest;
      int offset = last != null && last.write.equals(doubt.write()) ? last.offset : highest;
      return new Numbering(doubt.write(), offset, Math.max(highest, offset + doubt.attempt()));
    }

    /** Sets aside the number under which a doubt can be resolved once its step has carried on. */
    public static Numbering past(@Nullable Numbering last, Doubt doubt) {
      int highest = last == null ? 0 : last.highest;
      return new Numbering(doubt.write(), 0, Math.max(highest, doubt.attemptOnceCarriedOn()));
    }
  }

  /** The first doubt that is shown, with its attempt as the write itself counts it. */
  public @Nullable Doubt doubt() {
    return phase instanceof Phase.Doubting ? doubts().getFirst().ofWrite() : null;
  }

  /** In written order. */
  public List<ShownDoubt> doubts() {
    if (!(phase instanceof Phase.Doubting(var step, var doubt, var ofGroup))) {
      return List.of();
    }
    return ofGroup != null
        ? ofGroup
        : List.of(
            new ShownDoubt(
                step,
                undoing == null ? null : undoing.index(),
                doubt,
                numbering == null ? 0 : numbering.offset()));
  }

  /**
   * Why a workflow ends early: a person cancelled it, or, with no {@code by}, its deadline came.
   */
  public record Stop(@Nullable String by, long at, @Since(Formats.SIXTH) @Nullable UndoWish undo) {
    public Stop(@Nullable String by, long at) {
      this(by, at, null);
    }
  }

  /** What has become of a cancel's request to undo. */
  public enum UndoWish {
    @Since(Formats.SIXTH)
    STANDS,
    /** By a plain cancel. */
    @Since(Formats.SIXTH)
    OVERRULED
  }

  /** Whether a cancel has asked for its writes to be undone, and no plain one has followed. */
  public boolean asksUndo() {
    return stop != null && stop.undo() == UndoWish.STANDS;
  }

  public boolean wasCancelledPlainly() {
    return wasCancelled() && !asksUndo();
  }

  /** Whether a cancel bars any notice about this step or undo. */
  public boolean silences(String step) {
    return step.startsWith(Undo.PREFIX) ? wasCancelledPlainly() : wasCancelled();
  }

  /** The settled undos, in the order in which they were made. Their ids have the undo's prefix. */
  public List<StepRecord> undone() {
    return undoing == null
        ? List.of()
        : items.stream().filter(it -> it.id().startsWith(Undo.PREFIX)).toList();
  }

  /** What this workflow would go on to read of a reply of the step whose turn it is. */
  public List<String> neededOf(Step step, int row) {
    if (wasCancelled()) {
      return Stream.concat(
              asksUndo() ? step.neededByUndo().stream() : Stream.of(),
              step.neededAtEnd(row).stream())
          .distinct()
          .toList();
    }
    return step.neededOutput(row);
  }

  public Progress withUndoing(Undoing next) {
    var copy = new Copy();
    copy.undoing = next;
    return copy.build();
  }

  public boolean wasCancelled() {
    return stop != null && stop.by() != null;
  }

  /** The same, with another count of committed steps. */
  public Progress withCommitted(int steps) {
    return new Progress(
        request,
        steps,
        phase,
        items,
        stop,
        numbering,
        clearedFor,
        retries,
        round,
        carriedDoubts,
        owedNotice,
        keyWait,
        pauses,
        members,
        undoing,
        lock,
        signals,
        passed);
  }

  public Progress withPhase(Phase next) {
    var copy = new Copy();
    copy.phase = next;
    return copy.build();
  }

  public Progress withItems(List<StepRecord> finished) {
    var copy = new Copy();
    copy.items = finished;
    return copy.build();
  }

  public Progress withClearedFor(@Nullable String restore) {
    var copy = new Copy();
    copy.clearedFor = restore;
    return copy.build();
  }

  public TurnState turn() {
    if (members != null) {
      return new TurnState.Grouped(members);
    }
    if (retries != null || round != null) {
      return new TurnState.Reading(retries, round);
    }
    return numbering != null || keyWait != null
        ? new TurnState.Writing(numbering, keyWait)
        : TurnState.NONE;
  }

  public List<GroupMember> openMembers() {
    return members == null ? List.of() : members;
  }

  /**
   * Whether its group has a member that the cluster of a backup may have made, and that no word on
   * the whole workflow covers. That cluster may have resumed one that had failed there.
   */
  public boolean hasUnaskedMember(@Nullable Restore restore) {
    return openMembers().stream().anyMatch(member -> member.askAfter() != null)
        || items.stream().anyMatch(GroupMember::wasStoppedUnasked)
        || (restore != null && items.stream().anyMatch(it -> GroupMember.hadFailed(it, restore)));
  }

  public Progress withTurn(TurnState turn) {
    return movedTo(committed, phase, items, stop, turn);
  }

  /** An ended workflow keeps no pauses. */
  public Progress movedTo(
      int steps, Phase next, List<StepRecord> finished, @Nullable Stop stopped, TurnState turn) {
    return new Progress(
        request,
        steps,
        next,
        finished,
        stopped,
        turn instanceof TurnState.Writing it ? it.numbering() : null,
        clearedFor,
        turn instanceof TurnState.Reading it ? it.retries() : null,
        turn instanceof TurnState.Reading it ? it.round() : null,
        carriedDoubts,
        owedNotice,
        turn instanceof TurnState.Writing it ? it.keyWait() : null,
        next instanceof Phase.Ended ? null : pauses,
        turn instanceof TurnState.Grouped it ? it.members() : null,
        undoing,
        lock,
        signals,
        passed);
  }

  public Progress withCarriedDoubts(@Nullable List<CarriedDoubt> carried) {
    var copy = new Copy();
    copy.carriedDoubts = carried;
    return copy.build();
  }

  public Progress withOwedNotice(@Nullable OwedNotice owed) {
    var copy = new Copy();
    copy.owedNotice = owed;
    return copy.build();
  }

  public Progress withPauses(@Nullable List<RequestPause> running) {
    var copy = new Copy();
    copy.pauses = running;
    return copy.build();
  }

  public Progress withLock(LockStanding next) {
    var copy = new Copy();
    copy.lock = next;
    return copy.build();
  }

  /** The index in its runbook of the step whose turn it is. */
  public int nextStep() {
    return committed + (passed == null ? 0 : passed);
  }

  public Progress passingTo(int step) {
    return new Progress(
        request,
        committed,
        phase,
        items,
        stop,
        numbering,
        clearedFor,
        retries,
        round,
        carriedDoubts,
        owedNotice,
        keyWait,
        pauses,
        members,
        undoing,
        lock,
        signals,
        step == committed ? null : Integer.valueOf(step - committed));
  }

  public boolean awaitsLock() {
    return lock != null && lock.wonAt() == null;
  }

  /** Whether it has yet to hear where it stands in its lock's line. */
  public boolean awaitsPlace() {
    return awaitsLock() && stop == null && phase instanceof Phase.Running;
  }

  public List<KeptSignal> allSignals() {
    return signals == null ? List.of() : signals;
  }

  public @Nullable KeptSignal signalFor(String step) {
    return allSignals().stream().filter(it -> it.step().equals(step)).findFirst().orElse(null);
  }

  public Progress withSignals(@Nullable List<KeptSignal> all) {
    var copy = new Copy();
    copy.signals = all;
    return copy.build();
  }

  /** With each signal's body replaced. */
  public Progress withSignalBodies(Function<KeptSignal, @Nullable Json> body) {
    return signals == null
        ? this
        : withSignals(signals.stream().map(it -> it.withBody(body.apply(it))).toList());
  }

  /** The size of its JSON values. */
  public long bytes() {
    long bytes = phase instanceof Phase.Ended end && end.output() != null ? end.output().size() : 0;
    if (phase instanceof Phase.Doubting shown) {
      bytes += shown.doubt().args().size();
    }
    for (StepRecord item : items) {
      bytes += item.bytes();
    }
    if (signals != null) {
      bytes +=
          signals.stream()
              .filter(it -> it.body() != null && it.body().standIn() == null)
              .mapToLong(KeptSignal::bytes)
              .sum();
    }
    if (pauses != null) {
      bytes += pauses.stream().mapToLong(RequestPause::bytes).sum();
    }
    return bytes + (retries == null ? 0 : (long) Retry.BYTES * retries.size());
  }

  /** The status that clients see. */
  public Status status() {
    return switch (phase) {
      case Phase.Running _ -> Status.RUNNING;
      case Phase.Sleeping _, Phase.Approving _, Phase.Listening _, Phase.Held _, Phase.Locking _ ->
          Status.WAITING;
      case Phase.Doubting _ -> Status.IN_DOUBT;
      case Phase.Ended ended -> ended.status();
    };
  }

  /** A copy in which some components can be replaced. */
  private final class Copy {
    Phase phase = Progress.this.phase;
    List<StepRecord> items = Progress.this.items;
    @Nullable String clearedFor = Progress.this.clearedFor;
    @Nullable List<CarriedDoubt> carriedDoubts = Progress.this.carriedDoubts;
    @Nullable OwedNotice owedNotice = Progress.this.owedNotice;
    @Nullable List<RequestPause> pauses = Progress.this.pauses;
    @Nullable Undoing undoing = Progress.this.undoing;
    @Nullable LockStanding lock = Progress.this.lock;
    @Nullable List<KeptSignal> signals = Progress.this.signals;

    Progress build() {
      return new Progress(
          request,
          committed,
          phase,
          items,
          stop,
          numbering,
          clearedFor,
          retries,
          round,
          carriedDoubts,
          owedNotice,
          keyWait,
          pauses,
          members,
          undoing,
          lock,
          signals,
          passed);
    }
  }
}
