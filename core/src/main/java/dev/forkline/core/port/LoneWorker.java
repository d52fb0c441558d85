package dev.forkline.core.port;

import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.List;
import java.util.function.LongSupplier;

/** One worker that is always up, for a leader that runs without a cluster. */
public record LoneWorker(LongSupplier clock) implements Workers {
  public static final WorkerId ID = new WorkerId("w0", "1");

  @Override
  public WorkerLosses losses() {
    return new WorkerLosses(clock, Long.MIN_VALUE);
  }

  @Override
  public WorkerId pick() {
    return ID;
  }

  @Override
  public List<WorkerId> all() {
    return List.of(ID);
  }

  @Override
  public boolean takesCalls(WorkerId worker) {
    return true;
  }

  @Override
  public long clockMillis(WorkerId worker) {
    return clock.getAsLong();
  }

  @Override
  public WorkerGroup pool(PoolId pool) {
    return this;
  }

  @Override
  public List<SealKey> sealKeys() {
    return List.of(SealKey.PUBLIC);
  }

  @Override
  public boolean hasStopped(WorkerId worker) {
    return false;
  }
}
