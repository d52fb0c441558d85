package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Keeps a pool's worker from saying twice what its link cannot lose, and from saying what its
 * gateway {@linkplain OwedReports says for it}. So a call costs the line no more for waiting
 * longer.
 */
final class SentReports {
  /** Past the gateway, a report or its acknowledgement can still be lost. */
  private static final long REPEAT_MILLIS = 10_000;

  private final Set<CallId> waiting = new HashSet<>();
  private final Map<CallId, Long> leftAt = new LinkedHashMap<>();
  private final Set<CallId> overdue = new HashSet<>();

  /** Whether to carry out this effect of that event. */
  boolean admits(WorkerEffect effect, WorkerEvent cause) {
    FromWorker report =
        switch (effect) {
          case WorkerEffect.Tell tell -> tell.message();
          case WorkerEffect.TellAll tell -> tell.message();
          default -> null;
        };
    if (cause instanceof WorkerEvent.Ordered(_, ToWorker.Adopt _)) {
      overdue.clear();
    }
    boolean repeats =
        effect instanceof WorkerEffect.TellAll
            || cause instanceof WorkerEvent.Ordered(_, ToWorker.Renew _);
    return switch (report) {
      case FromWorker.ReadsDelayed _ -> false;
      case FromWorker.ReadOverdue(var call, var pause) -> pause != null || overdue.add(call);
      case FromWorker.ReadEnded read -> !(repeats && isRecent(read.call())) && queue(read.call());
      case FromWorker.ReadDropped read -> !(repeats && waiting.contains(read.call()));
      case FromWorker.WriteEnded write when repeats ->
          !isRecent(write.call()) && queue(write.call());
      case FromWorker.WriteEnded write ->
          (cause instanceof WorkerEvent.CallEnded || !waiting.contains(write.call()))
              && queue(write.call());
      case null, default -> true;
    };
  }

  boolean someWait() {
    return !waiting.isEmpty();
  }

  private boolean isRecent(CallId call) {
    return waiting.contains(call) || leftAt.containsKey(call);
  }

  private boolean queue(CallId call) {
    waiting.add(call);
    leftAt.remove(call);
    return true;
  }

  void left(CallId call, long now) {
    if (waiting.remove(call)) {
      leftAt.put(call, now);
    }
  }

  /** Its leader has no more use for it. */
  void forget(CallId call) {
    leftAt.remove(call);
  }

  void ended(CallId call) {
    overdue.remove(call);
  }

  void sweep(long now) {
    leftAt.values().removeIf(at -> now - at >= REPEAT_MILLIS);
  }
}
