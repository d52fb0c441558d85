package dev.forkline.core.shard.leader;

import dev.forkline.core.shard.permits.Allowances;
import dev.forkline.core.shard.permits.GateQueue;
import dev.forkline.core.shard.reads.Sharers;
import dev.forkline.core.shard.reads.StepRooms;
import dev.forkline.core.shard.term.ArgsPortions;
import dev.forkline.core.shard.term.Context;

/** All that one leader holds of what its node's leaders share: the gate, the rooms, and reads. */
final class NodeShares {
  final Allowances allowances;
  final GateQueue queue;
  final StepRooms rooms;
  final ArgsPortions portions;
  final Sharers sharers;
  private final Context context;

  NodeShares(Context context) {
    this.context = context;
    allowances = new Allowances(context);
    queue = new GateQueue(context);
    rooms = new StepRooms(context);
    portions = new ArgsPortions(context);
    sharers = new Sharers(context);
  }

  /** No two tickets have one number, so at most one of these knows it. */
  void admitted(long ticket) {
    queue.admitted(ticket);
    rooms.admitted(ticket);
    portions.admitted(ticket);
  }

  /** Also what is held by parts that a bug has left half made. */
  void giveBack() {
    allowances.endPermits();
    rooms.closeAll();
    portions.closeAll();
    queue.giveUpAll();
    sharers.closeAll();
    context.node.gate().resigned(context.seat.shard(), context.now());
  }
}
