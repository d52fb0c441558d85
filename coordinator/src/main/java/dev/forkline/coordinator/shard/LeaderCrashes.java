package dev.forkline.coordinator.shard;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.core.shard.Quarantine;
import dev.forkline.core.shard.WorkflowBug;
import dev.forkline.store.failure.StoreFailedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers that a leader of one shard met a bug on this node, and for which workflows. */
final class LeaderCrashes {
  static final String WHAT = "Its leader met a bug. That coordinator's log has the details.";

  private static final long REMEMBERED_MILLIS = 60_000;
  private static final long PAUSE_MILLIS = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderCrashes.class);

  final Quarantine quarantine =
      new Quarantine(
          StoreFailedException.class::isInstance,
          bug ->
              LOG.error("A workflow is set aside, since it met a bug. Please report this.", bug));

  private volatile long until = Long.MIN_VALUE;

  /**
   * Returns how long to keep the lead. A bug that comes back is likely to lie in what is logged,
   * and every next leader would start the shard's reads again before it met it too, unless it will
   * park the workflow at fault.
   */
  long note(Throwable bug) {
    boolean avoidable = bug instanceof WorkflowBug blamed && blamed.isAvoidable();
    long pause = avoidable || recent() == null ? 0 : PAUSE_MILLIS;
    until = ClusterClock.monotonicMillis() + REMEMBERED_MILLIS;
    return pause;
  }

  /** In words for an operator; null if there has been none lately. */
  @Nullable String recent() {
    return ClusterClock.monotonicMillis() < until ? WHAT : null;
  }
}
