package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Version;
import dev.forkline.runbook.model.Step;
import org.jspecify.annotations.Nullable;

/** Whoever a set of {@link WorkflowReads} works for. */
public interface ReadsOwner {
  /** Has the owner look at its calls again before this event is over. */
  void wake();

  void wakeAt(long time);

  /** One of its reads has thrown outside a move, so none of them can be trusted. */
  void onBug(String cause);

  /** What its tool is told of the step that a call is for. */
  default String nameOf(Step step) {
    return step.id();
  }

  /** When the turn of its next step came. */
  long turnAt();

  /** Whether the step is committed. If not, the owner is woken once it is. */
  boolean awaitCommit(int step);

  /** The step whose result refuted a guess under this call, if any has. */
  default @Nullable Integer refuterOf(Version version) {
    return null;
  }
}
