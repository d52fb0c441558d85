package dev.forkline.core.port;

import dev.forkline.core.state.WorkerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Those of a pool's workers that can load a tool with this release's syntax. A pool need not be
 * upgraded with the cluster, so where it has only older ones, calls wait and use up no time.
 */
public record UpgradedWorkers(WorkerGroup pool) implements WorkerGroup {
  /** Whether the pool has workers that take calls, and all of those are older. */
  public boolean areAwaited() {
    return pick() == null && pool.pick() != null;
  }

  @Override
  public @Nullable WorkerId pick() {
    WorkerId any = pool.pick();
    if (any == null || takesCalls(any)) {
      return any;
    }
    List<WorkerId> able = pool.all().stream().filter(this::takesCalls).toList();
    return able.isEmpty() ? null : able.get(Math.floorMod(any.name().hashCode(), able.size()));
  }

  @Override
  public List<WorkerId> all() {
    return pool.all();
  }

  /** Staging came with the same release. */
  @Override
  public boolean takesCalls(WorkerId worker) {
    return pool.takesCalls(worker) && pool.stagesCalls(worker);
  }

  @Override
  public boolean hasTaker() {
    boolean found = pick() != null;
    if (!found) {
      pool.noteAwaited();
    }
    return found;
  }

  @Override
  public long clockMillis(WorkerId worker) {
    return pool.clockMillis(worker);
  }

  @Override
  public long clockAtLeastMillis(WorkerId worker) {
    return pool.clockAtLeastMillis(worker);
  }

  @Override
  public boolean isCutOff() {
    return pool.isCutOff() || areAwaited();
  }

  @Override
  public boolean stagesCalls(WorkerId worker) {
    return pool.stagesCalls(worker);
  }

  @Override
  public boolean hasStopped(WorkerId worker) {
    return pool.hasStopped(worker);
  }
}
