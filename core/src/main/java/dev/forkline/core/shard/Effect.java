package dev.forkline.core.shard;

import dev.forkline.core.history.AnswerPlan;
import dev.forkline.core.protocol.CopyMessage;
import dev.forkline.core.protocol.KeyMessage;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Phase;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.WriteId;
import dev.forkline.core.worker.Downlink;
import org.jspecify.annotations.Nullable;

/** An order from a leader to its shell. */
public sealed interface Effect {
  /** Answer a client. */
  record Answer(long id, Reply reply) implements Effect {}

  /** Answer a client with a workflow's state, whose steps are still to be read from the store. */
  record Show(long id, AnswerPlan plan) implements Effect {}

  /** Send to a worker, or drop it if there is no link. */
  record Send(WorkerId worker, ToWorker message) implements Effect {}

  /** Like {@link Send}, and in order with those, for what concerns no worker's state. */
  record Advise(WorkerId worker, Downlink message) implements Effect {}

  /** Send to a shard's leader, or drop it if none is known. */
  record Tell(int shard, KeyMessage message) implements Effect {}

  /** The same, about the copies of a read that has failed. */
  record Consult(int shard, CopyMessage message) implements Effect {}

  /** For metrics, traces and logs: a workflow's step or phase is committed. */
  record Observe(Submission workflow, Observation what) implements Effect {}

  /** For the log: a notice of a failure or a doubt may not have reached anyone. */
  record NoticeLost(WriteId notice, String reason) implements Effect {}

  /** Start the workflow of a firing that holds its delivery. It is repeated until that is noted. */
  record FiringDue(Firing firing) implements Effect {}

  /** What an operator may want to count. */
  sealed interface Observation {
    /**
     * A step is committed.
     *
     * @param tool null for a wait or an approval
     * @param discarded how many of its own attempts were, such as the slower of a hedged pair
     */
    record StepCommitted(StepRecord step, @Nullable String tool, int discarded)
        implements Observation {}

    /** The workflow has entered another phase. */
    record Entered(Phase phase) implements Observation {}

    /** A preparation has ended. Its submission was never logged. */
    record Prepared(Fate fate) implements Observation {}

    /** What became of a preparation. */
    enum Fate {
      /** A workflow took its calls. */
      ADOPTED,
      /** No submission came that could use it. */
      UNUSED,
      /** It gave way: to load, a bound, an operator's switch or a new definition. */
      DROPPED
    }
  }
}
