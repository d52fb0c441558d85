package dev.forkline.coordinator.workers;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Stands in for a node's leaders, and keeps what workers report. */
public final class Leaders implements WorkerPool.Listener {
  public final List<FromWorker> reports = new ArrayList<>();
  public final List<String> comings = new ArrayList<>();

  @Override
  public void reported(WorkerId worker, FromWorker message) {
    reports.add(message);
  }

  @Override
  public void digested(WorkerId worker, Uplink.Fingerprint fingerprint) {}

  @Override
  public void joined(WorkerId worker) {
    comings.add("+" + worker.name());
  }

  @Override
  public void lost(WorkerId worker) {
    comings.add("-" + worker.name());
  }

  @Override
  public CompletableFuture<Downlink.Clear> clear(WorkerId worker) {
    return new CompletableFuture<>();
  }
}
