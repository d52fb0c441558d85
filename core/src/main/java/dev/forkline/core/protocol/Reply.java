package dev.forkline.core.protocol;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.Postscript;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.ShownDoubt;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's answer. It is given only after the leader has proved that it still leads. */
public sealed interface Reply {
  /** A workflow's committed state. {@code steps} starts at the step that was asked for. */
  record Found(
      Submission submission,
      Progress progress,
      List<StepRecord> steps,
      boolean created,
      Remarks remarks)
      implements Reply {
    /** Its carried doubts, as {@link Request.Get#leftDoubts} gives those of one that has ended. */
    public @Nullable Found atCarriedDoubts() {
      CarriedDoubts carried = remarks.carried();
      if (carried == null) {
        return null;
      }
      Progress waiting = progress.withPhase(Phase.Doubting.of(carried.doubts()));
      return new Found(submission, waiting, List.of(), false, Remarks.of(carried.details()));
    }
  }

  /**
   * What only this leader knows of a workflow. It helps a person, and no promise rests on it.
   *
   * @param endCommittedAt when its end became durable, or 0
   * @param notice a doubt that no step waits for, if the workflow has ended
   * @param left the write of that doubt
   * @param postscripts those that are stored, and the notices that are under way
   * @param waits of the unsettled members of its group
   * @param carried set only while the workflow lives
   */
  record Remarks(
      long endCommittedAt,
      @Nullable Retrying retrying,
      @Since(Formats.SECOND) @Nullable Doubt notice,
      @Since(Formats.SECOND) @Nullable NextStep next,
      @Since(Formats.FOURTH) @Nullable LeftWrite left,
      @Since(Formats.FOURTH) @Nullable List<Postscript> postscripts,
      @Since(Formats.FIFTH) @Nullable List<MemberWait> waits,
      @Since(Formats.FIFTH) @Nullable CarriedDoubts carried) {
    public static Remarks of(@Nullable NextStep next) {
      return new Remarks(0, null, null, next, null, null, null, null);
    }

    /** The same, with these before its own. */
    public Remarks after(List<Postscript> stored) {
      List<Postscript> all = Postscript.join(stored, postscripts == null ? List.of() : postscripts);
      return new Remarks(
          endCommittedAt, retrying, notice, next, left, all.isEmpty() ? null : all, waits, carried);
    }
  }

  /** The doubts that steps have carried on past, and that still hold shared keys. */
  @Since(Formats.FIFTH)
  record CarriedDoubts(List<ShownDoubt> doubts, @Nullable NextStep details) {}

  /**
   * Why one member of a group is not on its way.
   *
   * @param reason why its last attempt failed, if one has
   */
  @Since(Formats.FIFTH)
  record MemberWait(String step, int item, Awaited awaited, @Nullable String reason) {}

  /** What a write waits for. */
  @Since(Formats.FIFTH)
  enum Awaited {
    HOLD,
    SHARED_KEY,
    WORKER,
    RETRY
  }

  /** By what a person can find a write in its tool. */
  @Since(Formats.FOURTH)
  record LeftWrite(String tool, NextStep.Sending sending) {}

  /**
   * Why the step after the committed ones is being tried again. Its arguments are real.
   *
   * @param checkingWith set if the write is not sent again, but this read tool looks for it
   */
  record Retrying(
      String step,
      int attempts,
      String reason,
      @Since(Formats.SIXTH) @Nullable String checkingWith) {
    public Retrying(String step, int attempts, String reason) {
      this(step, attempts, reason, null);
    }
  }

  /** The workflow has ended and its history has been dropped, but its id is still taken. */
  record Expired(Status status) implements Reply {}

  /** The answer to news of an alert: its latest firing, if any is remembered. */
  @Since(Formats.SECOND)
  record Heard(@Nullable Firing firing) implements Reply {}

  /** The answer to a preparation, or to a claim on one, with any results that are handed over. */
  @Since(Formats.SECOND)
  record Prepared(@Nullable Handover handover) implements Reply {}

  /** The tool's output for a {@link Request.Look}. */
  @Since(Formats.SECOND)
  record Looked(Json output) implements Reply {}

  /** The answer to a {@link Request.TryOutput} that has found no flaw. */
  @Since(Formats.FOURTH)
  record Usable() implements Reply {}

  /** The request changed nothing. */
  record Refused(Cause cause, String message) implements Reply {}

  /**
   * Send {@code next} to its shard. Unless that is refused, send {@code then}, if there is one. The
   * last reply is the answer.
   */
  record Elsewhere(Request next, @Nullable Request then) implements Reply {}

  /**
   * The answer to a {@link Request.ReadLock}.
   *
   * @param next the first of those that wait
   */
  @Since(Formats.SIXTH)
  record Lineup(@Nullable String holder, int waiting, List<String> next) implements Reply {}

  /** The step has this very signal. */
  @Since(Formats.SIXTH)
  record Signalled() implements Reply {}

  /** Why a request was refused. */
  enum Cause {
    NOT_FOUND,
    INVALID,
    CONFLICT,
    OVERLOADED,
    @Since(Formats.SIXTH)
    FORBIDDEN
  }
}
