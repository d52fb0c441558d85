package dev.forkline.sim.cluster;

import dev.forkline.core.port.Timeshare;
import dev.forkline.runbook.expression.WorkRation;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;

/** A node on which any move can be slow, and any evaluation too dear for its leader's turn. */
final class ErraticTime implements Timeshare {
  private final World world;
  private final Coordinator node;
  private long nanos;

  ErraticTime(World world, Coordinator node) {
    this.world = world;
    this.node = node;
  }

  @Override
  public long nanos() {
    nanos += world.strikes(Fault.SLOW_MOVE) ? world.dice().between(1, 50) * 1_000_000L : 0;
    return nanos;
  }

  @Override
  public WorkRation ration() {
    return new WorkRation(
        world.strikes(Fault.DEAR_EVALUATION) ? world.dice().between(0, 100) : Long.MAX_VALUE);
  }

  @Override
  public void aside(String namespace, Runnable job) {
    node.after(world.dice().millis(1, 2_000), job);
  }
}
