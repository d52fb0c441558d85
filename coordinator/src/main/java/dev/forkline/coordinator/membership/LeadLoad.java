package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Headroom;
import java.util.stream.IntStream;

/**
 * How full a coordinator is with what it leads. The topology gives each as many shards, but
 * machines and shards differ, so a full one leads fewer.
 *
 * @param busyShare of its cores
 * @param evenShare the shards that each would lead if all were alike
 */
record LeadLoad(double busyShare, long shards, double evenShare) {
  /** Following and serving the API take about half as much as leading an even share. */
  private static final double OTHER_WORK = 0.5;

  static LeadLoad of(String node, Topology topology, Peers peers, HealthMonitor health) {
    return new LeadLoad(
        health.busyShareOf(node),
        IntStream.range(0, topology.shards()).filter(it -> node.equals(peers.leader(it))).count(),
        (double) topology.shards() / topology.coordinators().size());
  }

  /** Whether this node is full, and the other would be less so even with one of its shards. */
  boolean isRelievedBy(LeadLoad other) {
    return shards > 1 && busyShare > Headroom.MAX_BUSY_SHARE && other.withOneMore() < busyShare;
  }

  /**
   * Whether it may have a shard of its own back from the other, and would not then be the fullest.
   */
  boolean canTakeFrom(LeadLoad other) {
    return shards == 0 || withOneMore() <= Math.max(Headroom.MAX_BUSY_SHARE, other.busyShare);
  }

  private double withOneMore() {
    return busyShare * (1 + 1 / (shards + OTHER_WORK * evenShare));
  }
}
