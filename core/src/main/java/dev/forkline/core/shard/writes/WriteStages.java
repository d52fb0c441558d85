package dev.forkline.core.shard.writes;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import java.util.LinkedHashMap;
import java.util.Map;

/** The writes that a leader has staged at pools' workers, and the way to each for their reports. */
public final class WriteStages {
  final Map<CallId, WriteStage> byId = new LinkedHashMap<>();

  public boolean isWith(WorkerId worker, CallId id) {
    WriteStage stage = byId.get(id);
    return stage != null && worker.equals(stage.worker());
  }

  /** Returns false unless this leader has staged such a write at that worker. */
  public boolean onReady(WorkerId worker, CallId id) {
    boolean known = isWith(worker, id);
    if (known) {
      requireNonNull(byId.get(id)).onReady();
    }
    return known;
  }

  public void onDelayed(CallId id) {
    WriteStage stage = byId.get(id);
    if (stage != null) {
      stage.onDelayed();
    }
  }

  public void onLost(WorkerId worker) {
    byId.values().stream()
        .filter(stage -> worker.equals(stage.worker()))
        .toList()
        .forEach(WriteStage::onLost);
  }
}
