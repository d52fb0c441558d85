package dev.forkline.core.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A story's pool, with one worker. */
final class StagePool implements WorkerGroup {
  WorkerId worker;
  boolean linked = true;
  boolean cutOff;
  boolean deleted;
  boolean stages;

  StagePool(PoolId pool) {
    worker = new WorkerId("w0", "1", pool.holderOf("0123456789abcdef"));
  }

  /** It is deleted, and made again with another token. */
  void remake() {
    worker = new WorkerId("w0", "2", requireNonNull(worker.pool()).holderOf("fedcba9876543210"));
  }

  @Override
  public @Nullable WorkerId pick() {
    return takesCalls(worker) ? worker : null;
  }

  @Override
  public List<WorkerId> all() {
    return linked ? List.of(worker) : List.of();
  }

  @Override
  public boolean takesCalls(WorkerId other) {
    return linked && !deleted && worker.equals(other);
  }

  @Override
  public long clockMillis(WorkerId other) {
    return 0;
  }

  @Override
  public boolean stagesCalls(WorkerId other) {
    return stages;
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public boolean hasStopped(WorkerId other) {
    return false;
  }
}
