package dev.forkline.core.history;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The state that a leader has decided to show. The submission and the steps that {@code progress}
 * counts never change, so they can be read at any later time, on any thread.
 *
 * @param fromStep the first step to show
 */
public record AnswerPlan(
    WorkflowKey key, Progress progress, int fromStep, boolean created, Reply.Remarks remarks) {
  /** How many bytes of values one answer holds. The others go as stand-ins. */
  public static final int INLINE_BYTES = 128 << 10;

  /** A stand-in for a value of this size would save nothing. */
  private static final int TINY_BYTES = 32;

  public int stepCount() {
    return progress.committed() - fromStep;
  }

  /** The answer with every value in it, as the first format has it. */
  public Reply readWhole(Store store) {
    Reply reply = read(store, Long.MAX_VALUE);
    if (!(reply instanceof Reply.Found found)) {
      return reply;
    }
    try {
      return new StoredValues(store, found.submission()).load(found);
    } catch (StoredValues.GoneException e) {
      return new Reply.Expired(progress.status());
    }
  }

  /** The answer, with stand-ins for large values and for all beyond {@code inlineBytes}. */
  public Reply read(Store store, long inlineBytes) {
    var room = new BytesLeft(inlineBytes);
    Submission submission = store.submission(key);
    if (submission == null || isSuccessor(submission)) {
      return new Reply.Expired(progress.status());
    }
    Json input = requireNonNull(room.fit(ValueId.INPUT, submission.input()));
    Progress shown =
        progress.phase() instanceof Phase.Ended end
            ? progress.withPhase(end.withOutput(room.fit(ValueId.RESULT, end.output())))
            : progress;
    var steps = new ArrayList<StepRecord>(stepCount());
    store.eachStep(
        key,
        fromStep,
        progress.committed(),
        step -> {
          int index = fromStep + steps.size();
          steps.add(
              step.withValues(
                  room.fit(ValueId.args(index), step.args()),
                  room.fit(ValueId.output(index), step.output())));
        });
    return steps.size() < stepCount()
        ? new Reply.Expired(progress.status())
        : new Reply.Found(
            submission.withInput(input),
            shown.signals() == null ? shown : shown.withSignals(null),
            steps,
            created,
            remarks.after(store.postscripts(key)));
  }

  /** The id may have come free since the plan was made, and have been taken again. */
  private boolean isSuccessor(Submission submission) {
    return progress.phase() instanceof Phase.Ended end
        && submission.startedAt() - end.at() > Program.RESUME_MILLIS;
  }

  /** What is left of an answer's bytes. */
  private static final class BytesLeft {
    private long bytes;

    BytesLeft(long bytes) {
      this.bytes = bytes;
    }

    @Nullable Json fit(ValueId id, @Nullable Json value) {
      if (value == null || value.standIn() != null || value.size() <= TINY_BYTES) {
        return value;
      }
      if (value.size() > bytes) {
        return id.standIn(value.size());
      }
      bytes -= value.size();
      return value;
    }
  }
}
