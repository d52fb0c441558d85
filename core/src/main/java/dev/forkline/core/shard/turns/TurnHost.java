package dev.forkline.core.shard.turns;

import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.progress.ProgressLog;
import dev.forkline.core.shard.reads.WorkflowReads;
import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.model.Demand;
import org.jspecify.annotations.Nullable;

/** What a {@link Turn} may ask of its workflow. It cannot confirm a step, or end the workflow. */
public interface TurnHost {
  Prefix prefix();

  ProgressLog progressLog();

  Progress progress();

  WorkflowReads reads();

  /** Has the turn polled again before this event is over. */
  void wake();

  void wakeAt(long time);

  /** When this leader began the turn. */
  long turnAt();

  /** What the step asks for; null while that is being worked out. */
  @Nullable Demand evaluate();

  /** Keeps the step's calls until its turn ends. */
  KeptCalls keep(Demand.Calls calls, boolean evaluated);

  /**
   * Sends the runbook's {@code on_doubt}, once for each doubt. Returns false while another notice
   * is owed. The doubt must not be logged then, or a new leader would take it for told.
   */
  boolean noticeDoubt(String step, Doubt doubt);

  /** The same for an approval's {@code notify}, which is asked for once. */
  boolean noticeApproval(String step);

  /** False if the cluster of a backup may have made any of its writes. */
  boolean isCleared();

  /** The worker that has a connection open for its next write, if any has. */
  @Nullable WorkerId warmWorker();
}
