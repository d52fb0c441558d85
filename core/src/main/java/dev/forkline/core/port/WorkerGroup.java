package dev.forkline.core.port;

import dev.forkline.core.state.WorkerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Workers that take the same calls: the cluster's own, or those of one pool. */
public interface WorkerGroup {
  /** A worker that is up and not draining, for one call; null if there is none. */
  @Nullable WorkerId pick();

  /** The same for a later attempt, since the favoured workers may have no way to the tool. */
  default @Nullable WorkerId pickForRetry() {
    return pick();
  }

  /** Those that are up, draining or not, in a repeatable order. */
  List<WorkerId> all();

  /** Whether it is one of these, up and not draining. */
  boolean takesCalls(WorkerId worker);

  /** Asked for a call that is due, and must wait if there is none. */
  default boolean hasTaker() {
    return all().stream().anyMatch(this::takesCalls);
  }

  /** Tells operators that a call which is due has no worker. */
  default void noteAwaited() {}

  /** The last reading of the worker's own monotonic clock that reached this node. */
  long clockMillis(WorkerId worker);

  /** That reading, plus the time since it arrived. */
  default long clockAtLeastMillis(WorkerId worker) {
    return clockMillis(worker);
  }

  /** Whether the fault for their silence may be the cluster's own, so that it says nothing. */
  default boolean isCutOff() {
    return false;
  }

  /**
   * Whether it is behind a line that may be slow, and it and the cluster know how to stage calls.
   */
  default boolean stagesCalls(WorkerId worker) {
    return false;
  }

  /** Whether this incarnation is known for certain to have exited. Asking may start a check. */
  boolean hasStopped(WorkerId worker);
}
