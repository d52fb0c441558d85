package dev.forkline.core.shard.turns;

import static dev.forkline.core.Invariants.invariant;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.history.StoredValues;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.shard.term.OffThreadEvals;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Evaluated;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.expression.ExpressionException;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.model.Undo;
import dev.forkline.runbook.resolve.OutputCheck;
import dev.forkline.runbook.scope.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes back a workflow's applied writes, one at a time and last first. It follows the last step's
 * turn.
 *
 * <p>What is due follows from the committed steps and the last logged undo, so every leader comes
 * to the same write. Each undo is logged in the commit that lets go of its write.
 */
final class UndoTurn implements Turn, WritePlace, WriteInTurn {
  private static final int ALL_ITEMS = Integer.MAX_VALUE;

  /**
   * The undos that are left: those of this step's items below an index, and of the steps before it.
   */
  private record Cursor(int step, int below) {
    Cursor toStepBefore() {
      return new Cursor(step - 1, ALL_ITEMS);
    }

    Cursor past(@Nullable Integer index) {
      return index == null ? toStepBefore() : new Cursor(step, index);
    }
  }

  private record Found(List<Undo.Due> due) {}

  private final TurnParts parts;
  private final TurnHost host;
  private final LogRoom room;
  private final List<Step> steps;

  /** The next undos of the cursor's step. */
  private final Deque<Undo.Due> due = new ArrayDeque<>();

  private Cursor cursor;
  private @Nullable StepRecord last;

  /** That of the first that is due. */
  private @Nullable StepWrite write;

  private boolean stepsAreStored;

  UndoTurn(TurnParts parts, LogRoom room) {
    this.room = room;
    this.parts = parts;
    host = parts.host();
    steps = host.prefix().runbook().steps();
    List<StepRecord> undone = host.progress().undone();
    last = undone.isEmpty() ? null : undone.getLast();
    cursor =
        last == null
            ? new Cursor(host.prefix().length() - 1, ALL_ITEMS)
            : new Cursor(indexOf(steps, last), ALL_ITEMS).past(last.item());
    parts
        .context()
        .pendingFacts
        .then(
            host.prefix().submission().key().namespace(),
            () -> {
              stepsAreStored = true;
              host.wake();
            });
  }

  private static int indexOf(List<Step> steps, StepRecord undo) {
    return steps.stream().map(step -> Undo.PREFIX + step.id()).toList().indexOf(undo.id());
  }

  @Override
  public Nature nature() {
    return Nature.WRITES;
  }

  @Override
  public Verdict stop() {
    return poll();
  }

  @Override
  public Verdict poll() {
    while (true) {
      if (last != null && last.result() == StepRecord.Result.FAILED) {
        return new Verdict.Undone(
            "the undo of %s failed, which ended the undoing: %s"
                .formatted(name(indexOf(steps, last), last.item()), last.error()));
      }
      if (!findDue()) {
        return Verdict.RUNNING;
      }
      Verdict verdict = due.isEmpty() ? new Verdict.Undone(null) : pollFirst(due.getFirst());
      if (verdict != null) {
        return verdict;
      }
    }
  }

  /** Returns false if the workflow must ask again when it is woken. */
  private boolean findDue() {
    if (room.isAwaited() && !host.progress().wasCancelledPlainly()) {
      return false;
    }
    while (stepsAreStored && due.isEmpty() && cursor.step() >= 0) {
      Undo undo = steps.get(cursor.step()).undo();
      Found found =
          undo == null || !host.prefix().hasEntry(cursor.step())
              ? new Found(List.of())
              : evaluate(undo, cursor);
      if (found == null) {
        return false;
      }
      due.addAll(found.due());
      cursor = due.isEmpty() ? cursor.toStepBefore() : cursor;
    }
    return stepsAreStored;
  }

  private @Nullable Found evaluate(Undo undo, Cursor at) {
    Scope scope = host.prefix().scope();
    StoredValues values = host.prefix().stored();
    boolean list = steps.get(at.step()).isForEach();
    int place = host.prefix().entryOf(at.step());
    OffThreadEvals evals = host.reads().offThreadEvals();
    Found found =
        evals.get(
            at.step(),
            at,
            Found.class,
            () -> new Found(dueAt(at, place, undo, list, scope, values)));
    if (found != null) {
      evals.drop(at.step(), at);
    }
    return found;
  }

  private static List<Undo.Due> dueAt(
      Cursor at, int place, Undo undo, boolean list, Scope scope, StoredValues values) {
    StepRecord entry = values.entry(place);
    if (entry.output() == null) {
      return List.of();
    }
    try {
      WorkRation.spendHere(entry.bytes());
      Json output = values.load(entry.output());
      if (!list) {
        return List.of(undo.ofWrite(scope, output));
      }
      var items =
          new Undo.ListEntry(
              values.load(requireNonNull(entry.args())),
              output,
              requireNonNullElse(entry.gaps(), List.of()));
      return undo.ofItems(scope, items, at.below());
    } catch (ExpressionException e) {
      invariant(
          WorkRation.hasRunOutHere(), "an undo that cannot be evaluated is due, and fails", at);
      return List.of(); // It is thrown away.
    }
  }

  /** Null once it is settled and logged. */
  private @Nullable Verdict pollFirst(Undo.Due first) {
    boolean stopping = host.progress().wasCancelledPlainly();
    if (!stopping
        && host.progress().awaitsLock()) { // Only a resume can have anything to undo by then.
      return new Verdict.Pending(new Phase.Locking(requireNonNull(host.progress().lock()).key()));
    }
    if (write == null) {
      long now = parts.context().now();
      Step step = requireNonNull(steps.get(cursor.step()).undo()).step();
      var entry = new StepRecorder(parts.context(), step, now, now);
      write = new StepWrite(parts, this, entry, row(), null);
      String error = first.args().error();
      // What an earlier leader has logged outranks this one's evaluation.
      if (error != null && !stopping && !write.listen()) {
        settle(entry.failed(null, error, entry.timing()));
        return null;
      }
      if (!stopping && !write.listen() && !room.admits(first.args().value())) {
        write = null;
        due.clear();
        return Verdict.RUNNING;
      }
    }
    StepWrite.Standing standing = write.poll(stopping);
    if (write.isLogged() && room.isLarge(first.args().value())) {
      room.giveBack();
      // Its write keeps them from here on, on the disk if it must wait.
      due.clear();
      due.add(new Undo.Due(first.index(), Evaluated.of(Json.NULL)));
    }
    return switch (standing) {
      case StepWrite.Standing.Pending(Phase phase) -> new Verdict.Pending(phase);
      case StepWrite.Standing.Doubted(Doubt doubt) ->
          write.notice(doubt)
              ? new Verdict.Pending(
                  host.progressLog().doubtingUndo(first.index(), doubt, write::sentArgs))
              : Verdict.RUNNING;
      case StepWrite.Standing.Stopped() -> {
        write.finish();
        yield new Verdict.Undone(
            "a cancel stopped the undoing before it had undone "
                + name(cursor.step(), first.index()));
      }
      case StepWrite.Standing.Settled(StepRecord record) -> {
        settle(record);
        yield null;
      }
    };
  }

  private void settle(StepRecord record) {
    Integer index = due.removeFirst().index();
    write().finish();
    write = null;
    last = index == null ? record : record.asItem(index, false);
    host.progressLog().addItem(last);
    cursor = cursor.past(index);
  }

  private String name(int step, @Nullable Integer index) {
    return (index == null ? "" : "item " + index + " of ") + "step " + steps.get(step).id();
  }

  @Override
  public List<WriteInTurn> writes() {
    return write == null ? List.of() : List.of(this);
  }

  @Override
  public Reply.@Nullable Retrying retrying() {
    return write == null ? null : write.retrying();
  }

  @Override
  public StepWrite write() {
    return requireNonNull(write);
  }

  @Override
  public @Nullable Integer items() {
    return null;
  }

  @Override
  public int rows() {
    return row() + 1;
  }

  @Override
  public int row() {
    return requireNonNullElse(due.getFirst().index(), 0);
  }

  @Override
  public OutputCheck outputCheck() {
    return parts.outputCheck(
        write().step(), host.prefix().scope(), new OutputCheck.Place(0, List.of()));
  }

  @Override
  public @Nullable Json args() {
    return due.getFirst().args().value();
  }

  @Override
  public long turnCameAt() {
    return last == null ? host.prefix().confirmedAt() : last.timing().confirmedAt();
  }

  @Override
  public @Nullable Doubt shownDoubt() {
    return host.progress().doubt();
  }

  @Override
  public @Nullable Long keyWaitedSince() {
    return null;
  }

  /** An undo has no shared key. */
  @Override
  public void noteKeyWait(@Nullable Long since) {}

  @Override
  public boolean isCleared() {
    return host.isCleared();
  }

  @Override
  public @Nullable WorkerId preferredWorker() {
    return null;
  }
}
