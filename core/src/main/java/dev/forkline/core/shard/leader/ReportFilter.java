package dev.forkline.core.shard.leader;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.reads.OpenReadAttempts;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Seals;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.WriteStages;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Believes a worker only about the calls that this shard, under any leader, ordered from it. This
 * leader knows those that it has open, and the others must show their {@link Seals seal}.
 */
record ReportFilter(Context context, OpenReadAttempts attempts, Writes writes, WriteStages stages) {
  /** The part of a report that counts, or null. The worker is told to let go of the rest. */
  @Nullable FromWorker believed(WorkerId worker, FromWorker report) {
    if (!context.node.workers().isBelieved(worker)) {
      return null;
    }
    return switch (report) {
      case FromWorker.ReadEnded read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadOverdue read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadDropped read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadsDelayed(int shard, var calls) ->
          new FromWorker.ReadsDelayed(
              shard,
              calls.stream()
                  .filter(call -> attempts.isWith(worker, call) || stages.isWith(worker, call))
                  .toList());
      case FromWorker.ReadLeft read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.Ready ready -> ready; // At worst, that worker is told to drop it.

      case FromWorker.WriteOpen open -> isSender(worker, open.call(), open.write()) ? open : null;
      case FromWorker.WriteEnded ended -> {
        if (isSender(worker, ended.call(), ended.write())) {
          yield ended;
        }
        // The acknowledgement would queue in the namespace that it names.
        PoolId pool = worker.pool();
        if (pool == null || pool.namespace().equals(ended.write().workflow().namespace())) {
          writes.acknowledge(worker, ended);
        }
        yield null;
      }
      case FromWorker.Holding holding -> sealedPart(worker, holding);
    };
  }

  /** A success still counts after its attempt was written off, when the log no longer names it. */
  private boolean isSender(WorkerId worker, CallId call, WriteId write) {
    WriteDriver delivery = writes.get(write);
    for (Write.Intent sender :
        delivery == null ? List.<Write.Intent>of() : delivery.state().senders()) {
      if (sender.call().equals(call)) {
        return sender.worker().equals(worker);
      }
    }
    // A write that is set aside has no delivery, and its worker must keep its news.
    return writes.isParked(write) || new Seals(context).vouchFor(worker, call, write);
  }

  private FromWorker.Holding sealedPart(WorkerId worker, FromWorker.Holding holding) {
    var seals = new Seals(context);
    var held = new ArrayList<FromWorker.HeldRead>();
    var unproved = new ArrayList<CallId>();
    for (FromWorker.HeldRead read : once(holding.reads(), FromWorker.HeldRead::call)) {
      if (seals.vouchFor(worker, read)) {
        held.add(read);
      } else {
        unproved.add(read.call());
      }
    }
    if (!unproved.isEmpty() && holding.term() == context.seat.term()) {
      context.send(worker, new ToWorker.Forget(unproved));
    }
    var open =
        once(holding.open(), FromWorker.OpenRead::call).stream()
            .filter(read -> seals.vouchFor(worker, read))
            .toList();
    return new FromWorker.Holding(holding.shard(), holding.term(), held, open, holding.terms());
  }

  /**
   * By their text, since a map sorts those, where ids that a liar made collide would be searched.
   */
  private static <T> Collection<T> once(List<T> reads, Function<T, CallId> call) {
    var distinct = new LinkedHashMap<String, T>();
    reads.forEach(read -> distinct.putIfAbsent(call.apply(read).toString(), read));
    return distinct.values();
  }
}
