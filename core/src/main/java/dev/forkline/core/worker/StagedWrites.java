package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The arguments of writes that wait at a worker for their release. They outlast an attempt that is
 * not sent. Nothing here decides whether one is sent: {@link ReceivedWrites} does.
 */
final class StagedWrites {
  private record Staged(String leader, ToWorker.StageWrite order) {}

  private final Map<CallId, Staged> staged = new LinkedHashMap<>();

  /** What each open attempt was staged under. */
  private final Map<CallId, CallId> inUse = new HashMap<>();

  private final ReceivedWrites attempts;
  private final Consumer<WorkerEffect> effects;

  StagedWrites(ReceivedWrites attempts, Consumer<WorkerEffect> effects) {
    this.attempts = attempts;
    this.effects = effects;
  }

  int size() {
    return staged.size();
  }

  void add(String from, ToWorker.StageWrite order) {
    staged.put(order.call().id(), new Staged(from, order));
    sayReady(order.call().id());
  }

  void go(String from, ToWorker.GoWrite go, boolean draining, long now) {
    ToWorker.Release release = go.release();
    Staged kept = staged.get(go.staged());
    if (kept == null || !kept.order.write().equals(release.write())) {
      attempts.released(from, release.withdrawn(), draining, now);
      return;
    }
    ToolCall call = release.call().withPayloadOf(kept.order.call());
    if (attempts.released(
        from, new ToWorker.Release(call, release.write(), release.deadline()), draining, now)) {
      inUse.put(call.id(), go.staged());
      attempts.tellWhenOverdue(call);
    } else if (!inUse.containsKey(call.id())) {
      sayReady(go.staged());
    }
  }

  void ended(CallId attempt, boolean mayHaveLeft) {
    CallId id = inUse.remove(attempt);
    if (id != null && mayHaveLeft) {
      drop(id);
    } else if (id != null) {
      sayReady(id);
    }
  }

  void drop(CallId id) {
    if (staged.remove(id) != null) {
      effects.accept(new WorkerEffect.Discard(id));
    }
  }

  /** Their leaders count them as lost with their link. */
  void dropAll() {
    List.copyOf(staged.keySet()).forEach(this::drop);
  }

  private void sayReady(CallId id) {
    Staged kept = staged.get(id);
    if (kept != null) {
      effects.accept(new WorkerEffect.Tell(kept.leader, new FromWorker.Ready(id)));
    }
  }
}
