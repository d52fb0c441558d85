package dev.forkline.coordinator.workers;

import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.port.Workers;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import java.util.function.BooleanSupplier;

/** How this node's leaders reach the workers of pools, wherever those are linked. */
public interface PoolReach {
  WorkerGroup group(PoolId pool);

  /** As {@link Workers#isBelieved}. */
  boolean isBelieved(WorkerId worker);

  /** As {@link WorkerPool#send(WorkerId, ToWorker, BooleanSupplier)}. */
  void send(WorkerId worker, ToWorker order, BooleanSupplier mayLeave);

  void advise(WorkerId worker, Downlink message);
}
