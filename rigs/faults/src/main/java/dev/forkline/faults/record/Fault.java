package dev.forkline.faults.record;

import java.util.List;

/**
 * A fault, from its start until the cluster was whole again.
 *
 * @param losesWorkers whether a worker was killed, paused or cut off, which may put a write in
 *     doubt
 * @param movesLeaders whether a shard may have changed its leader
 */
public record Fault(
    String kind, String node, long began, long ended, boolean losesWorkers, boolean movesLeaders)
    implements Entry {
  /** Not injected: the run's own tools were slow to answer, for want of a processor. */
  public static final String SLOW_TOOLS = "SLOW_TOOLS";

  public boolean slowsTools() {
    return kind.equals(SLOW_TOOLS);
  }

  /** Whether it can keep a call that has left its leader from its tool. */
  public boolean delaysCalls() {
    return losesWorkers || slowsTools() || kind.endsWith("PARTITION") || kind.startsWith("ISOLATE");
  }

  /** The same, or it can freeze a coordinator with an order or a reply in hand. */
  public boolean delaysMessages() {
    return delaysCalls() || kind.startsWith("PAUSE") || kind.equals("STARVED_CPU");
  }

  /** Whether it may have lost the worker of this name. */
  public boolean loses(String worker) {
    boolean namesThem = kind.endsWith("_WORKER") || kind.endsWith("_REGION");
    return losesWorkers && (!namesThem || List.of(node.split(" ")).contains(worker));
  }

  public boolean overlaps(long from, long to) {
    return began <= to && from <= ended;
  }
}
