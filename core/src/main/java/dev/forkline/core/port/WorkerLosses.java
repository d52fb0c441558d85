package dev.forkline.core.port;

import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * When a node lost the workers that have not come back. A new leader cannot ask those what its
 * predecessor left with them. Thread-safe.
 */
public final class WorkerLosses {
  /** Of one group. Past this, the oldest loss counts even if that worker comes back. */
  private static final int MAX_WORKERS = 64;

  /** In a longer stall a worker can come, take a call from another node, and go. */
  private static final long BRIEF_STALL_MILLIS = 500;

  private static final class Group {
    final SequencedMap<WorkerId, Long> lostAt = new LinkedHashMap<>();
    long forgottenAt = Long.MIN_VALUE;
  }

  private final LongSupplier clock;
  private final Map<@Nullable PoolId, Group> groups = new HashMap<>();
  private long watchesSince;

  /** The clock must be monotonic. */
  public WorkerLosses(LongSupplier clock) {
    this(clock, clock.getAsLong());
  }

  public WorkerLosses(LongSupplier clock, long startedAt) {
    this.clock = clock;
    watchesSince = startedAt;
  }

  public synchronized void lost(WorkerId worker) {
    Group group = groups.computeIfAbsent(worker.pool(), _ -> new Group());
    group.lostAt.putLast(worker, clock.getAsLong());
    if (group.lostAt.size() > MAX_WORKERS) {
      group.forgottenAt = Math.max(group.forgottenAt, group.lostAt.pollFirstEntry().getValue());
    }
  }

  /** Workers link to only some nodes, so one may just have been lost that this node never heard. */
  public synchronized void supposeOne() {
    groups.computeIfAbsent(null, _ -> new Group()).forgottenAt = clock.getAsLong();
  }

  public synchronized void joined(WorkerId worker) {
    Group group = groups.get(worker.pool());
    if (group != null) {
      group.lostAt.remove(worker);
    }
  }

  /** Whether so recently it lost a worker of this pool, or with null one of the cluster's own. */
  public synchronized boolean hasOneWithin(long millis, @Nullable PoolId pool) {
    Group group = groups.get(pool);
    if (group == null) {
      return false;
    }
    var last = group.lostAt.lastEntry();
    return Math.max(group.forgottenAt, last == null ? Long.MIN_VALUE : last.getValue())
        >= clock.getAsLong() - millis;
  }

  /** The node has heard nothing for so long, up to now. */
  public synchronized void stoodStill(long millis) {
    if (millis > BRIEF_STALL_MILLIS) {
      watchesSince = clock.getAsLong();
    }
  }

  /** Whether the node has run for that long without a stall, and so would know. */
  public synchronized boolean reachesBack(long millis) {
    return watchesSince < clock.getAsLong() - millis;
  }
}
