package dev.forkline.sim.cluster;

import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import org.jspecify.annotations.Nullable;

/** Carries messages. It keeps their order, and delivers each once, only while no fault strikes. */
final class Network {
  private final World world;
  private final long latency;

  Network(World world) {
    this.world = world;
    latency = world.dice().millis(1, 20);
  }

  /** A null end is a client, which no partition cuts off. */
  void send(@Nullable Host from, @Nullable Host to, Runnable arrival) {
    if ((from != null && world.now() < from.muteUntil) || world.strikes(Fault.LOST_MESSAGE)) {
      return;
    }
    Runnable delivery =
        () -> {
          if (to == null) {
            arrival.run();
          } else if (world.now() >= to.deafUntil) {
            to.run(arrival);
          }
        };
    world.after(delay(), delivery);
    if (world.strikes(Fault.DOUBLED_MESSAGE)) {
      world.after(latency + world.dice().millis(1, 15_000), delivery);
    }
  }

  private long delay() {
    if (world.strikes(Fault.LATE_MESSAGE)) {
      return latency + world.dice().millis(200, 15_000);
    }
    return latency + (world.strikes(Fault.OVERTAKEN_MESSAGE) ? world.dice().millis(1, 200) : 0);
  }
}
