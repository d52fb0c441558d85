package dev.forkline.core.state;

import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/**
 * A committed step. It never changes. For a {@code for_each} step, args and output are lists.
 *
 * @param sharedFrom the workflow that sent the write, if another did
 * @param carriedOn whether the workflow went on although the step failed or is in doubt
 */
public record StepRecord(
    String id,
    Result result,
    @Nullable Json args,
    @Nullable Json output,
    @Nullable String error,
    @Nullable String sharedFrom,
    @Nullable Resolution resolved,
    boolean carriedOn,
    Timing timing) {

  /** Whether the workflow goes no further than this step. */
  public boolean endsWorkflow() {
    return result == Result.FAILED && !carriedOn;
  }

  /** The same, as a step that its workflow does not carry on from. */
  public StepRecord ending() {
    return new StepRecord(id, result, args, output, error, sharedFrom, resolved, false, timing);
  }

  /** The size of its JSON values. */
  public long bytes() {
    return (args == null ? 0L : args.size()) + (output == null ? 0L : output.size());
  }

  /** How a step ended. Only a step that says to carry on after a doubt can end in doubt. */
  public enum Result {
    COMPLETED,
    SKIPPED,
    FAILED,
    IN_DOUBT
  }

  /**
   * Where a step's time went. For a step without a call, sentAt and repliedAt equal turnAt.
   *
   * @param turnAt when every earlier step was confirmed; a call made early has a smaller sentAt
   * @param guessed whether the call was made on a guess
   */
  public record Timing(
      long turnAt, long sentAt, long repliedAt, long confirmedAt, int attempts, boolean guessed) {}
}
