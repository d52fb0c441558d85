package dev.forkline.core.shard.leader;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.core.guard.SeatLog;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.reads.OpenReadAttempts;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A new leader's {@link Adoption} from the cluster's own workers, and one from each pool that can
 * have a read of its shard. So no pool's silence holds up a read that is not its own.
 */
final class Adoptions {
  /** Past this an early report is dropped, and its read is made again after its time-out. */
  private static final long MAX_EARLY_BYTES = 8 << 20;

  private static final int REPORT_BYTES = 1 << 10;

  private final Context context;
  private final Adoption own;
  private final Map<PoolId, Adoption> pools = new LinkedHashMap<>();
  private final Map<WorkerId, List<FromWorker>> early = new HashMap<>();
  private long earlyBytes;

  Adoptions(
      Context context,
      Allowances allowances,
      OpenReadAttempts attempts,
      InheritedReadUsers inheritors,
      List<WorkerId> asked) {
    this.context = context;
    inheritors
        .runs()
        .forEach(run -> run.reads().guarded(() -> attempts.copies.inherit(run.prefix())));
    own = new Adoption(context, allowances, attempts, inheritors, null, asked);
    Function<PoolId, Adoption> from =
        pool -> new Adoption(context, allowances, attempts, inheritors, pool, List.of());
    Stream.concat(inheritors.pools(), allowances.inheritance.pools())
        .forEach(pool -> pools.computeIfAbsent(pool, from));
    attempts.copies.askPoolsThrough(
        pool -> {
          if (!pools.containsKey(pool)) {
            pools.computeIfAbsent(pool, from).begin();
          }
        });
  }

  void begin(SeatLog log) {
    context.node.gate().seated(context.seat.shard(), context.seat.term(), log, context.now());
    own.begin();
    pools.values().forEach(Adoption::begin);
    // The inheritance counts what earlier leaders left, unless this one is itself out of date.
    context.pendingFacts.afterAll(
        () -> context.node.gate().tookOver(context.seat.shard(), context.now()));
  }

  /** Empty if the worker can have nothing of an earlier leader's that matters. */
  Optional<Adoption> of(WorkerId worker) {
    PoolId pool = worker.pool();
    return Optional.ofNullable(pool == null ? own : pools.get(pool));
  }

  /** A pool's worker sends a long list of reads in pieces, so a read's end may overtake it. */
  void keepIfEarly(WorkerId worker, FromWorker unbelieved) {
    if (unbelieved instanceof FromWorker.ReadEnded ended
        && worker.pool() != null
        && earlyBytes < MAX_EARLY_BYTES
        && of(worker).filter(adoption -> adoption.awaits(worker)).isPresent()) {
      earlyBytes += REPORT_BYTES + ended.outcome().bytes();
      early.computeIfAbsent(worker, _ -> new ArrayList<>()).add(ended);
    }
  }

  /** Returns the reports that came before it, to be judged again. */
  List<FromWorker> onHolding(WorkerId worker, FromWorker.Holding holding) {
    of(worker).ifPresent(adoption -> adoption.onHolding(worker, holding));
    return requireNonNullElse(early.remove(worker), List.of());
  }
}
