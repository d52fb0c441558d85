package dev.forkline.core.shard;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.WorkerId;
import java.util.LinkedHashSet;
import java.util.Set;

/** Takes over the reads that earlier leaders left at workers, so that they are not made again. */
final class Adoption {
  /** How long new reads wait for the slowest worker's answer. */
  private static final long PATIENCE_MILLIS = 400;

  private final Context context;
  private final Attempts attempts;
  private final Runs runs;
  private final long askedAt;
  private final Set<WorkerId> awaited;
  private final Alarms.Alarm patience;
  private int unanswered;

  Adoption(Context context, Attempts attempts, Runs runs) {
    this.context = context;
    this.attempts = attempts;
    this.runs = runs;
    askedAt = context.now();
    awaited = new LinkedHashSet<>(context.node.workers().all());
    unanswered = awaited.size();
    patience = context.alarms.make(this::finish);
    var adopt = new ToWorker.Adopt(context.seat.shard(), context.seat.term());
    awaited.forEach(worker -> context.send(worker, adopt));
    if (runs.count() > 0 && !awaited.isEmpty()) {
      attempts.setAdopting(true);
    }
  }

  /** Starts the wait. Loading the shard took time, so it counts from the first event. */
  void begin() {
    context.node.gate().seated(context.seat.shard(), context.seat.term(), context.now());
    if (unanswered == 0 && runs.count() == 0) {
      context.node.gate().tookOver(context.seat.shard(), context.now());
    }
    if (attempts.isAdopting()) {
      patience.ringBy(context.now() + PATIENCE_MILLIS);
    }
  }

  void onHolding(WorkerId worker, FromWorker.Holding holding) {
    if (holding.term() != context.seat.term() || !awaited.contains(worker)) {
      return;
    }
    for (FromWorker.HeldRead held : holding.reads()) {
      Run run = runs.get(held.version().workflow());
      // The worker measured the age after we asked, so this errs on the old side.
      long sentAt = askedAt - held.ageMillis();
      if (run == null || run.isOver() || !run.reads().adopt(worker, held, sentAt)) {
        attempts.forget(worker, held.call());
      }
    }
    holding.open().forEach(read -> attempts.countStray(read, askedAt - read.ageMillis()));
    if (--unanswered == 0) {
      context.node.gate().tookOver(context.seat.shard(), context.now());
    }
    expectNothingFrom(worker);
  }

  void expectNothingFrom(WorkerId worker) {
    if (awaited.remove(worker) && awaited.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    patience.clear();
    if (attempts.isAdopting()) {
      attempts.setAdopting(false);
      runs.wakeAll();
    }
  }
}
