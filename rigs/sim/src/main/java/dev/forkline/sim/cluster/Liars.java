package dev.forkline.sim.cluster;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.ReportBounds;
import dev.forkline.runbook.Json;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the workers of pools speak of calls that are not their pool's, with every id and seal that a
 * perfect eavesdropper would have. The oracle knows nothing of it, so no lie may have any effect.
 */
final class Liars {
  private static final double ODDS = 0.2;
  private static final Outcome FORGED = new Outcome.Succeeded(Json.parse("\"forged\""), null);
  private static final List<Outcome> OUTCOMES =
      List.of(
          FORGED,
          new Outcome.NotSent(),
          new Outcome.Rejected("forged", false),
          new Outcome.NotApplied("forged", Long.MAX_VALUE, true));

  private record Overheard(ToWorker.Read read, WorkerId worker) {}

  private final Cluster cluster;
  private final World world;
  private final List<Overheard> reads = new ArrayList<>();

  Liars(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  void overhear(Term leader, WorkerId worker, ToWorker order) {
    if (!cluster.setting.pooled() || world.isCalm()) {
      return;
    }
    Outcome outcome = world.dice().among(OUTCOMES);
    switch (order) {
      case ToWorker.Read read -> {
        reads.add(new Overheard(read, worker));
        lie(leader, worker, new FromWorker.ReadEnded(read.call().id(), outcome, -1));
      }
      case ToWorker.Release(var call, var write, _) ->
          lie(leader, worker, new FromWorker.WriteEnded(call.id(), write, outcome, -1));
      case ToWorker.Inquire(var call, var write, _) ->
          lie(leader, worker, new FromWorker.WriteEnded(call, write, outcome, Long.MAX_VALUE));
      default -> {}
    }
  }

  private void lie(Term leader, WorkerId honest, FromWorker report) {
    Worker liar = world.dice().among(cluster.workers);
    if (isOfAnotherPool(liar.id, honest) && world.dice().chance(ODDS)) {
      world.reachedIf(true, Race.WORKER_LIES);
      liar.send(leader.node, report);
    }
  }

  /** What a worker's report has become by the time that it has passed its gateway. */
  FromWorker embellish(WorkerId worker, FromWorker report) {
    if (worker.pool() == null) {
      return report;
    }
    if (!(report instanceof FromWorker.Holding(int shard, long term, var own, var open, _))) {
      return ReportBounds.apply(report);
    }
    var held = new ArrayList<>(own);
    for (Overheard other : reads) {
      if (isOfAnotherPool(worker, other.worker()) && world.dice().chance(ODDS)) {
        ToWorker.Read read = other.read();
        held.add(new FromWorker.HeldRead(read.call().id(), read.version(), false, 0, FORGED, 0));
      }
    }
    var terms = List.of(new FromWorker.Term(shard, Long.MAX_VALUE));
    return ReportBounds.apply(new FromWorker.Holding(shard, term, held, open, terms));
  }

  private static boolean isOfAnotherPool(WorkerId liar, WorkerId honest) {
    return liar.pool() != null && !liar.pool().equals(honest.pool());
  }
}
