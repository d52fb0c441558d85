package dev.forkline.core.shard.leader;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.shard.reads.OpenReadAttempts;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.Seals;
import dev.forkline.core.shard.writes.WriteDriver;
import dev.forkline.core.shard.writes.Writes;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.state.WriteId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Believes a worker only about the calls that this shard, under any leader, ordered from it. This
 * leader knows those that it has open, and the others must show their {@link Seals seal}.
 */
record ReportFilter(Context context, OpenReadAttempts attempts, Writes writes) {
  /** The part of a report that counts, or null. The worker is told to let go of the rest. */
  @Nullable FromWorker believed(WorkerId worker, FromWorker report) {
    return switch (report) {
      case FromWorker.ReadEnded read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadOverdue read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadDropped read -> attempts.isWith(worker, read.call()) ? read : null;
      case FromWorker.ReadsDelayed(int shard, var calls) ->
          new FromWorker.ReadsDelayed(
              shard, calls.stream().filter(call -> attempts.isWith(worker, call)).toList());
      case FromWorker.WriteOpen open -> isSender(worker, open.call(), open.write()) ? open : null;
      case FromWorker.WriteEnded ended -> {
        if (isSender(worker, ended.call(), ended.write())) {
          yield ended;
        }
        writes.acknowledge(worker, ended);
        yield null;
      }
      case FromWorker.Holding holding -> sealedPart(worker, holding);
    };
  }

  /** A success still counts after its attempt was written off, when the log no longer names it. */
  private boolean isSender(WorkerId worker, CallId call, WriteId write) {
    WriteDriver delivery = writes.get(write);
    for (Write.Attempt sender :
        delivery == null ? List.<Write.Attempt>of() : delivery.state().senders()) {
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
    for (FromWorker.HeldRead read : holding.reads()) {
      if (seals.vouchFor(worker, read)) {
        held.add(read);
      } else {
        unproved.add(read.call());
      }
    }
    if (!unproved.isEmpty() && holding.term() == context.seat.term()) {
      context.send(worker, new ToWorker.Forget(unproved));
    }
    var open = holding.open().stream().filter(read -> seals.vouchFor(worker, read)).toList();
    return new FromWorker.Holding(holding.shard(), holding.term(), held, open, holding.terms());
  }
}
