package dev.forkline.coordinator.workers;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** How much this node asks of its workers, and how fast it takes their large replies. */
public final class ReplyPacing {
  /** A step with more calls is bulk work, and so is what a reply has over this size. */
  private static final int UNPACED_CALLS = 32;

  private static final int UNPACED_BYTES = 256 << 10;

  final ReadRoom reads =
      new ReadRoom(
          new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.READS)),
          ByteBudget.SMALL_BYTES,
          UNPACED_CALLS);
  final ArgsRoom args =
      new ArgsRoom(
          new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.STEP_ARGUMENTS)),
          new ByteBudget(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.WRITE_ARGUMENTS)),
          ArgsRoom.SMALL_BYTES);
  final ByteBudget arriving = new ByteBudget(MemoryPlan.ARRIVING_REPLY_BYTES);
  private volatile Map<String, Long> queues = Map.of();

  /** So much time has passed, in which small work has waited so long on this node. */
  public void advance(long millis, long delayMillis) {
    reads.pace().advance(millis, delayMillis);
    MemoryPlan.OF_PROCESS.remind();
    var next = new HashMap<String, Long>();
    for (String namespace : reads.namespacesWaiting()) {
      next.put(namespace, queuedMillis(namespace) + millis);
    }
    queues = next;
  }

  /** For how long a namespace has had reads that wait for room or for the pace, without a break. */
  public long queuedMillis(String namespace) {
    return queues.getOrDefault(namespace, 0L);
  }

  /** The same, for every namespace that has any. */
  public Map<String, Long> queuedMillis() {
    return Collections.unmodifiableMap(queues);
  }

  public double usedShare() {
    return (double) reads.heldBytes() / reads.capacityBytes();
  }

  /** What a large report led to is committed. Another may come in once this one is paid for. */
  void onCommitted(ByteBudget.Reservation portion, int bytes) {
    if (bytes <= UNPACED_BYTES) {
      portion.close();
    } else {
      reads.pace().whenPaid(portion.line().namespace(), bytes - UNPACED_BYTES, portion::close);
    }
  }
}
