package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed step. It never changes. For a {@code for_each} step, args and output are lists.
 *
 * @param sharedFrom the workflow that sent the write, if another did
 * @param carriedOn whether the workflow went on although the step failed or is in doubt
 * @param item that of its {@link WriteId}, only among the {@link Progress#items} of a group, which
 *     settle in any order, and for the undo of an item
 * @param gaps of a failed {@code at_once} with an undo, the items that were not applied. Its output
 *     has null for those, as for an empty reply.
 * @param settledBy the read tool that found its write, or one of its items, after a lost reply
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
    Timing timing,
    @Since(Formats.FOURTH) @Nullable Integer item,
    @Since(Formats.SIXTH) @Nullable List<Integer> gaps,
    @Since(Formats.SIXTH) @Nullable String settledBy) {
  public StepRecord(
      String id,
      Result result,
      @Nullable Json args,
      @Nullable Json output,
      @Nullable String error,
      @Nullable String sharedFrom,
      @Nullable Resolution resolved,
      boolean carriedOn,
      Timing timing) {
    this(
        id, result, args, output, error, sharedFrom, resolved, carriedOn, timing, null, null, null);
  }

  /** Whether the workflow goes no further than this step. */
  public boolean endsWorkflow() {
    return result == Result.FAILED && !carriedOn;
  }

  /** Of a write's record: whether it was stopped before it took effect. */
  public boolean wasStopped() {
    return args == null;
  }

  /** The same, as a step that its workflow does not carry on from. */
  public StepRecord ending() {
    return new StepRecord(
        id,
        result,
        args,
        output,
        error,
        sharedFrom,
        resolved,
        false,
        timing,
        item,
        gaps,
        settledBy);
  }

  public StepRecord withValues(@Nullable Json sent, @Nullable Json got) {
    return new StepRecord(
        id,
        result,
        sent,
        got,
        error,
        sharedFrom,
        resolved,
        carriedOn,
        timing,
        item,
        gaps,
        settledBy);
  }

  public StepRecord withSettledBy(@Nullable String readTool) {
    return readTool == null
        ? this
        : new StepRecord(
            id,
            result,
            args,
            output,
            error,
            sharedFrom,
            resolved,
            carriedOn,
            timing,
            item,
            gaps,
            readTool);
  }

  /** The same, as a settled member of a group. */
  public StepRecord asItem(int number, boolean goesOn) {
    return new StepRecord(
        id,
        result,
        args,
        output,
        error,
        sharedFrom,
        resolved,
        goesOn,
        timing,
        number,
        gaps,
        settledBy);
  }

  public StepRecord withGaps(List<Integer> unapplied) {
    return new StepRecord(
        id,
        result,
        args,
        output,
        error,
        sharedFrom,
        resolved,
        carriedOn,
        timing,
        item,
        unapplied,
        settledBy);
  }

  /** A settled member, as the step that is confirmed once its whole group is settled. */
  public StepRecord asStep(Timing confirmed) {
    return new StepRecord(
        id,
        result,
        args,
        output,
        error,
        sharedFrom,
        resolved,
        carriedOn,
        confirmed,
        null,
        null,
        settledBy);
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
   * @param attempts over all its items and rounds
   * @param guessed whether the call was made on a guess
   * @param readyAt when every earlier step's result was in, if that was before turnAt, as it is
   *     when the leader changes
   * @param sums for a poll or a {@code for_each}
   * @param shared set if a reply was given to another workflow's call. Its sentAt is then when this
   *     workflow began to wait for that call, which is none of its attempts
   * @param overlapMillis for writes side by side, the tool time that lay beside earlier members'
   *     calls
   * @param failedMillis the tool time, in its turn, of the attempts that it did not use
   */
  public record Timing(
      long turnAt,
      long sentAt,
      long repliedAt,
      long confirmedAt,
      int attempts,
      boolean guessed,
      @Since(Formats.SECOND) @Nullable Long readyAt,
      @Since(Formats.SECOND) @Nullable Sums sums,
      @Since(Formats.SECOND) @Nullable Boolean shared,
      @Since(Formats.FIFTH) @Nullable Long overlapMillis,
      @Since(Formats.SIXTH) @Nullable Long failedMillis) {

    public Timing(
        long turnAt, long sentAt, long repliedAt, long confirmedAt, int attempts, boolean guessed) {
      this(turnAt, sentAt, repliedAt, confirmedAt, attempts, guessed, null, null, null, null, null);
    }

    public Timing asShared() {
      return new Timing(
          turnAt,
          sentAt,
          repliedAt,
          confirmedAt,
          attempts,
          guessed,
          readyAt,
          sums,
          true,
          overlapMillis,
          failedMillis);
    }

    public Timing confirmed(long at) {
      return new Timing(
          turnAt,
          sentAt,
          repliedAt,
          at,
          attempts,
          guessed,
          readyAt,
          sums,
          shared,
          overlapMillis,
          failedMillis);
    }

    public Timing overlapping(long millis) {
      return new Timing(
          turnAt,
          sentAt,
          repliedAt,
          confirmedAt,
          attempts,
          guessed,
          readyAt,
          sums,
          shared,
          millis,
          failedMillis);
    }

    public Timing afterFailuresOf(long millis) {
      return millis <= 0
          ? this
          : new Timing(
              turnAt,
              sentAt,
              repliedAt,
              confirmedAt,
              attempts,
              guessed,
              readyAt,
              sums,
              shared,
              overlapMillis,
              millis);
    }

    public long failedMillisOrZero() {
      return failedMillis == null ? 0 : failedMillis;
    }

    public boolean isShared() {
      return shared != null;
    }

    /** When a serial run with the same earlier results could have begun the step. */
    public long dueAt() {
      return readyAt == null ? turnAt : readyAt;
    }

    /** The time that the tool worked on the calls that the step used. */
    public long toolMillis() {
      return sums == null ? Math.max(0, repliedAt - sentAt) : sums.toolMillis();
    }

    /** The part of that which lay before the step was due. */
    public long earlyMillis() {
      return sums != null && sums.earlyMillis() != null
          ? sums.earlyMillis()
          : Math.max(0, Math.min(repliedAt, dueAt()) - sentAt);
    }

    public int guessedCalls() {
      return sums != null ? sums.guessedCalls() : guessed ? 1 : 0;
    }
  }

  /**
   * Over all the calls that a step used.
   *
   * @param earlyMillis of a poll whose first round left before its turn and was not its last, the
   *     tool time that lay before that turn
   */
  @Since(Formats.SECOND)
  public record Sums(
      long toolMillis, int guessedCalls, @Since(Formats.SIXTH) @Nullable Long earlyMillis) {
    public Sums(long toolMillis, int guessedCalls) {
      this(toolMillis, guessedCalls, null);
    }
  }
}
