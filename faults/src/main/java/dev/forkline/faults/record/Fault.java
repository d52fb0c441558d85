package dev.forkline.faults.record;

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
  public boolean overlaps(long from, long to) {
    return began <= to && from <= ended;
  }
}
