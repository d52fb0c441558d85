package dev.forkline.core.history;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the values that one workflow's stand-ins stand for. Any thread may use it. */
public record StoredValues(Store store, WorkflowKey key, long startedAt) {
  /** The store has dropped the workflow's history. */
  public static final class GoneException extends RuntimeException {
    private static final long serialVersionUID = 1;

    GoneException(WorkflowKey key) {
      super("the history of " + key + " has been dropped");
    }
  }

  public StoredValues(Store store, Submission workflow) {
    this(store, workflow.key(), workflow.startedAt());
  }

  /** Null if this store does not have the piece: not yet, or not any more. */
  public static byte @Nullable [] piece(Store store, ValuePiece piece) {
    byte[] stored = store.piece(piece);
    if (stored != null) {
      return stored;
    }
    Json inline = new StoredValues(store, piece.key(), piece.startedAt()).inRecord(piece.value());
    return inline == null ? null : ValuePiece.cut(inline, piece.number());
  }

  /** The value itself, whether it is given or only its stand-in. */
  public Json load(Json value) {
    Json.StandIn standIn = value.standIn();
    if (standIn == null) {
      return value;
    }
    byte[] text = new byte[value.size()];
    for (int number = 0; number < ValuePiece.countOf(value); number++) {
      byte[] piece = store.piece(new ValuePiece(key, startedAt, standIn.id(), number));
      if (piece == null) {
        Json inline = inRecord(standIn.id());
        if (inline == null) {
          throw new GoneException(key);
        }
        return inline;
      }
      System.arraycopy(piece, 0, text, number * ValuePiece.BYTES, piece.length);
    }
    return Json.trusted(text);
  }

  public Submission load(Submission submission) {
    return submission.withInput(load(submission.input()));
  }

  public List<StepRecord> load(List<StepRecord> steps) {
    return steps.stream()
        .map(step -> step.withValues(loadIfAny(step.args()), loadIfAny(step.output())))
        .toList();
  }

  public Reply.Found load(Reply.Found found) {
    return new Reply.Found(
        load(found.submission()),
        load(found.progress()),
        load(found.steps()),
        found.created(),
        found.remarks());
  }

  public Progress load(Progress progress) {
    Phase phase =
        switch (progress.phase()) {
          case Phase.Ended end -> end.withOutput(loadIfAny(end.output()));
          case Phase.Doubting(var step, var doubt, var ofGroup) ->
              new Phase.Doubting(step, doubt.withArgs(load(doubt.args())), ofGroup);
          default -> progress.phase();
        };
    return progress
        .withPhase(phase)
        .withItems(load(progress.items()))
        .withSignalBodies(it -> loadIfAny(it.body()));
  }

  /** The workflow's input. */
  public Json input() {
    return load(present(store.submission(key)).input());
  }

  /** The output of a committed step that has one. */
  public Json output(int step) {
    return load(requireNonNull(present(step(step)).output()));
  }

  /** A committed step, which may hold stand-ins. */
  public StepRecord entry(int step) {
    return present(step(step));
  }

  private <T> T present(@Nullable T record) {
    if (record == null) {
      throw new GoneException(key);
    }
    return record;
  }

  private @Nullable Json loadIfAny(@Nullable Json value) {
    return value == null ? null : load(value);
  }

  /** A value that is small, or that the first format stored, has no pieces of its own. */
  private @Nullable Json inRecord(long value) {
    // A replica that is behind may hold an earlier workflow of this id, and replace it meanwhile.
    Json found = isStored() ? find(ValueId.of(value)) : null;
    return found != null && found.standIn() == null && isStored() ? found : null;
  }

  private boolean isStored() {
    Submission submission = store.submission(key);
    return submission != null && submission.startedAt() == startedAt;
  }

  private @Nullable Json find(ValueId id) {
    return switch (id.kind()) {
      case INPUT -> part(store.submission(key), Submission::input);
      case RESULT ->
          part(
              store.progress(key),
              last -> last.phase() instanceof Phase.Ended end ? end.output() : null);
      case ARGS -> part(step(id.step()), StepRecord::args);
      case OUTPUT -> part(step(id.step()), StepRecord::output);
      case DOUBT, ITEM_ARGS, ITEM_OUTPUT, SIGNAL -> null;
    };
  }

  private static <T> @Nullable Json part(@Nullable T record, Function<T, @Nullable Json> which) {
    return record == null ? null : which.apply(record);
  }

  private @Nullable StepRecord step(int index) {
    List<StepRecord> found = store.steps(key, index, index + 1);
    return found.isEmpty() ? null : found.getFirst();
  }
}
