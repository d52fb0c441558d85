package dev.forkline.coordinator.workers;

import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** How much this node asks of its workers, and how fast it takes their large replies. */
public final class ReplyIntake {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  static final long MESSAGE_BYTES = HEAP_BYTES / 4;

  /** Enough to keep the logs busy. Any more would only stand in their queues. */
  private static final long ARRIVING_BYTES = 8 << 20;

  /** A step with more calls is bulk work, and so is what a reply has over this size. */
  private static final int UNPACED_CALLS = 32;

  private static final int UNPACED_BYTES = 256 << 10;

  final ReadRoom reads = new ReadRoom(HEAP_BYTES / 4, ByteBudget.SMALL_BYTES, UNPACED_CALLS);
  final ArgsRoom args = new ArgsRoom(HEAP_BYTES / 16, ArgsRoom.SMALL_BYTES);
  final ByteBudget arriving = new ByteBudget(ARRIVING_BYTES);
  private volatile Map<String, Long> queues = Map.of();

  /** So much time has passed, in which small work has waited so long on this node. */
  public void advance(long millis, long delayMillis) {
    reads.pace().advance(millis, delayMillis);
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
