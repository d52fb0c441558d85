package dev.forkline.core.shard.turns;

import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.reads.ReadCall;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work on the one step whose earlier steps are all confirmed. Its demand was evaluated on real
 * values only, so it is exactly what the serial run would do.
 */
public interface Turn {
  /** Does whatever is due, and says where the step stands. */
  Verdict poll();

  default Nature nature() {
    return Nature.IMMEDIATE;
  }

  /** Like {@link #poll}, for a workflow that must stop. Only a write can delay that. */
  default Verdict stop() {
    return new Verdict.Abandoned();
  }

  /** The latest failure of a call that the step still waits for. */
  default Reply.@Nullable Retrying retrying() {
    return null;
  }

  /** Returns false if a client's request is not what the step waits for. */
  default boolean take(Request request) {
    return false;
  }

  /** The writes that it waits for, in written order. */
  default List<WriteInTurn> writes() {
    return List.of();
  }

  /** What a turn spends its time on. */
  enum Nature {
    IMMEDIATE,
    READS,
    WRITES,
    AWAITS_TIME,
    AWAITS_WORD;

    /** Whether it may be put off, or dropped half way, since it begins nothing that must end. */
    public boolean canWait() {
      return this == READS;
    }

    /** Whether no read can pass it, so that there is nothing to plan meanwhile. */
    public boolean rests() {
      return this == AWAITS_TIME || this == AWAITS_WORD;
    }

    /** Whether its verdict must be logged at once, since it could not be reached again. */
    public boolean settlesOnce() {
      return this == WRITES || this == AWAITS_WORD;
    }
  }

  /** Where a step stands. */
  sealed interface Verdict {
    Pending RUNNING = new Pending(Phase.RUNNING);

    /** Not settled yet. */
    record Pending(Phase phase) implements Verdict {}

    /** Settled, on the results of these calls. */
    record Confirmed(StepRecord record, List<ReadCall> calls) implements Verdict {
      Confirmed(StepRecord record) {
        this(record, List.of());
      }
    }

    /**
     * A group is settled, and this is its next step. The turn goes on until the {@code last}.
     *
     * @param failure the first of its steps that ends the workflow
     */
    record Grouped(StepRecord record, boolean last, @Nullable StepRecord failure)
        implements Verdict {}

    /** The steps from its own up to {@code end} are of rounds that do not run. */
    record Passed(int end) implements Verdict {}

    /** A block fails the workflow. It has no entry, and the step has not begun. */
    record BlockFailed(Demand.BlockFails failure) implements Verdict {}

    /** A dry run has come to this write, and ends. */
    record WouldWrite(Step step, Json args) implements Verdict {}

    /**
     * The undoing is over.
     *
     * @param shortfall why some writes were not undone, or null
     */
    record Undone(@Nullable String shortfall) implements Verdict {}

    /** A person has said whether a restored workflow's writes still stand. */
    record Answered(Request.Decide word) implements Verdict {}

    /** Given up, and it changed nothing. */
    record Abandoned() implements Verdict {}
  }
}
