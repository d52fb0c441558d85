package dev.forkline.core.shard.workflow;

import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.progress.Prefix;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has a worker shake hands with a workflow's next write tool while the reads before it run. */
final class ConnectionWarming {
  /** A worker keeps a connection ready for a little longer than this. */
  private static final long RENEW_MILLIS = 4000;

  private final Context context;
  private @Nullable WorkerId worker;
  private long renewAt;

  ConnectionWarming(Context context) {
    this.context = context;
  }

  /** Called while a read has its turn. Only TLS is slow enough to be worth a spare connection. */
  void prepare(Prefix prefix) {
    if (context.now() < renewAt) {
      return;
    }
    renewAt = context.now() + RENEW_MILLIS;
    List<Step> steps = prefix.runbook().steps();
    for (Step step : steps.subList(prefix.length(), steps.size())) {
      if (!prefix.isRead(step)) {
        if (step.tool() != null
            && prefix.tool(step).usesTls()
            && context
                .node
                .catalog()
                .mayCall(prefix.submission().key().namespace(), prefix.tool(step))) {
          warm(prefix.submission().key().namespace(), prefix.tool(step));
        }
        return;
      }
    }
  }

  private void warm(String namespace, Tool tool) {
    WorkerGroup workers = context.node.workers().groupFor(namespace, tool);
    if (worker == null || !workers.takesCalls(worker)) {
      worker = workers.pick();
    }
    if (worker != null) {
      context.send(worker, new ToWorker.Warm(tool.source()));
    }
  }

  /** The worker that has a connection ready, if any. */
  @Nullable WorkerId worker() {
    return worker;
  }
}
