package dev.forkline.core.shard.turns;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.Resolution;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.ItemRows;
import dev.forkline.runbook.model.Step;
import org.jspecify.annotations.Nullable;

/**
 * Writes the record of a step whose turn came at {@code turnAt}.
 *
 * @param readyAt when every earlier step's result was in
 */
record StepRecorder(Context context, Step step, long turnAt, long readyAt) {
  StepRecorder(Context context, Prefix prefix) {
    this(context, prefix.next(), context.now(), prefix.stopwatch().readyAt());
  }

  /** For a step whose turn came under an earlier leader. */
  StepRecorder since(long earlier) {
    return new StepRecorder(context, step, earlier, readyAt);
  }

  /** For another step of the same turn. */
  StepRecorder forStep(Step other) {
    return new StepRecorder(context, other, turnAt, readyAt);
  }

  StepRecord skipped() {
    return of(StepRecord.Result.SKIPPED, null, null, null, timing());
  }

  StepRecord completed(@Nullable Json args, Json output, StepRecord.Timing timing) {
    return of(StepRecord.Result.COMPLETED, args, output, null, timing);
  }

  StepRecord failed(@Nullable Json args, String error, StepRecord.Timing timing) {
    return of(StepRecord.Result.FAILED, args, null, error, timing);
  }

  private StepRecord of(
      StepRecord.Result result,
      @Nullable Json args,
      @Nullable Json output,
      @Nullable String error,
      StepRecord.Timing timing) {
    return of(result, args, output, error, null, null, timing);
  }

  StepRecord of(
      StepRecord.Result result,
      @Nullable Json args,
      @Nullable Json output,
      @Nullable String error,
      @Nullable String sharedFrom,
      @Nullable Resolution resolved,
      StepRecord.Timing timing) {
    boolean carriedOn =
        result == StepRecord.Result.IN_DOUBT
            || (result == StepRecord.Result.FAILED && step.continuesOnError());
    return new StepRecord(
        step.id(), result, args, output, error, sharedFrom, resolved, carriedOn, timing);
  }

  /** For a step that made no call. */
  StepRecord.Timing timing() {
    return timing(turnAt, turnAt, 0, false, null);
  }

  StepRecord.Timing timing(
      long sentAt, long repliedAt, int attempts, boolean guessed, StepRecord.@Nullable Sums sums) {

    return new StepRecord.Timing(
        turnAt,
        sentAt,
        repliedAt,
        context.now(),
        attempts,
        guessed,
        readyAt < turnAt ? Long.valueOf(readyAt) : null,
        sums,
        null,
        null,
        null);
  }

  static ItemRows.Row row(StepRecord item) {
    ItemRows.Status status =
        switch (item.result()) {
          case COMPLETED, SKIPPED -> ItemRows.Status.COMPLETED;
          case FAILED -> ItemRows.Status.FAILED;
          case IN_DOUBT -> ItemRows.Status.IN_DOUBT;
        };
    return new ItemRows.Row(status, item.output(), item.error());
  }
}
