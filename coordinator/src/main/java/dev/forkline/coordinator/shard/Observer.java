package dev.forkline.coordinator.shard;

import dev.forkline.core.shard.Effect;
import dev.forkline.core.state.Firing;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WriteId;

/** Sees what this node's leaders commit. It is called on their threads, and must be quick. */
@FunctionalInterface
public interface Observer {
  Observer NONE = (_, _) -> {};

  void observe(Submission workflow, Effect.Observation what);

  /** A notice of a failure or a doubt may not have reached anyone. It is logged in any case. */
  default void noticeLost(WriteId notice) {}

  /** A firing's deferred workflow is to start. It is said again until that has been noted. */
  default void firingDue(Firing firing) {}
}
