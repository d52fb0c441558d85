package dev.forkline.core.worker;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/** When each of a worker's jobs was last renewed, and which have ended since. */
final class RenewedJobs {
  /** Past this the oldest goes. If its report was lost, it keeps its place until its time-out. */
  private static final int MAX_ENDED = 20_000;

  private final RunningClock clock;
  private final Map<CallId, Long> renewedAt = new LinkedHashMap<>();
  private final SequencedSet<CallId> ended = new LinkedHashSet<>();

  RenewedJobs(RunningClock clock) {
    this.clock = clock;
  }

  void renewed(CallId job, long now) {
    renewedAt.put(job, clock.at(now));
  }

  /** Its new leader has yet to renew it. */
  void adopted(CallId call, long now) {
    renewedAt.replace(call, clock.at(now));
  }

  void ended(CallId call) {
    if (renewedAt.remove(call) != null) {
      ended.add(call);
      if (ended.size() > MAX_ENDED) {
        ended.removeFirst();
      }
    }
  }

  boolean hasEnded(CallId job) {
    return ended.contains(job);
  }

  /** A worker that has stood still could read no renewal, so that time does not count. */
  List<CallId> lapsed(long now) {
    return renewedAt.keySet().stream()
        .filter(
            job -> clock.at(now) - renewedAt.getOrDefault(job, 0L) >= ToWorker.Renew.LASTS_MILLIS)
        .toList();
  }
}
