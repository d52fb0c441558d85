package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps telling each worker which of its jobs this leader counts as open. A job can run for hours,
 * so neither a lost order nor a lost report may be left to its time-out.
 */
final class JobRenewals {
  private final Context context;
  private final Map<CallId, WorkerId> jobs = new LinkedHashMap<>();
  private final Alarms.Alarm next;

  JobRenewals(Context context) {
    this.context = context;
    next = context.alarms.make(this::renewAll);
  }

  /** Renews it at once, since a worker watches only a job that has been renewed. */
  void add(CallId job, WorkerId worker) {
    jobs.put(job, worker);
    context.send(worker, new ToWorker.Renew(List.of(job)));
    next.ringBy(context.now() + ToWorker.Renew.EVERY_MILLIS);
  }

  void remove(CallId job) {
    jobs.remove(job);
  }

  private void renewAll() {
    var byWorker = new LinkedHashMap<WorkerId, List<CallId>>();
    jobs.forEach(
        (job, worker) -> byWorker.computeIfAbsent(worker, _ -> new ArrayList<>()).add(job));
    byWorker.forEach((worker, open) -> context.send(worker, new ToWorker.Renew(open)));
    if (!jobs.isEmpty()) {
      next.ringBy(context.now() + ToWorker.Renew.EVERY_MILLIS);
    }
  }
}
