package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.Catalog;
import dev.forkline.core.state.Restore;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.sim.script.Toolbox;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.Set;
import java.util.stream.Stream;

/** Strikes hosts and definitions: at random times, and at the boundaries that hosts report. */
final class Nemesis {
  /** Boundaries come far more often than ticks. */
  private static final double BOUNDARY_SHARE = 0.08;

  private static final long CATALOG_LAG_MILLIS = 300;

  private final Cluster cluster;
  private final World world;
  private final Dice dice;
  private long catalogChangedAt;

  Nemesis(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    dice = world.dice();
  }

  void start() {
    world.after(dice.between(0, 1000), this::tick);
  }

  private void tick() {
    strike(dice.among(cluster.coordinators), Fault.COORDINATOR_CRASH, Fault.COORDINATOR_PAUSE);
    strike(dice.among(cluster.workers), Fault.WORKER_CRASH, Fault.WORKER_PAUSE);
    if (world.strikes(Fault.WORKER_DRAIN)) {
      dice.among(cluster.workers).drain();
    }
    if (world.strikes(Fault.PARTITION)) {
      partition(dice.oneOf(dice.among(cluster.coordinators), dice.among(cluster.workers)));
    }
    if (world.strikes(Fault.SHARD_MOVE)) {
      dice.among(cluster.logs).depose();
    }
    if (world.strikes(Fault.GROWTH)) {
      cluster.metadata.growOrGiveUp();
    }
    if (world.strikes(Fault.RESTORE)) {
      restore();
    }
    if (world.now() > catalogChangedAt + CATALOG_LAG_MILLIS) {
      changeCatalog();
    }
    if (!world.isCalm() || !cluster.definitions.held().isEmpty()) {
      start();
    }
  }

  /** The host is between two acts that a protocol would like to be one. */
  void atBoundary(Host host) {
    if (!world.isCalm() && dice.chance(BOUNDARY_SHARE)) {
      if (host instanceof Worker) {
        strike(host, Fault.WORKER_CRASH, Fault.WORKER_PAUSE);
      } else {
        strike(host, Fault.COORDINATOR_CRASH, Fault.COORDINATOR_PAUSE);
      }
    }
  }

  /** The worker has checked a write's deadline, and is about to send it. */
  void atLastCheck(Worker worker) {
    if (world.strikes(Fault.WORKER_PAUSE)) {
      pause(worker, dice.between(200, 30_000));
    }
  }

  private void strike(Host host, Fault crash, Fault pause) {
    if (host.isDead()) {
      return;
    }
    if (world.strikes(crash)) {
      stop(host);
    } else if (world.strikes(pause)) {
      pause(host, dice.millis(200, 25_000));
    }
  }

  private void pause(Host host, long millis) {
    host.pause(millis);
    notice(host, millis);
  }

  void stop(Host host) {
    host.kill();
    if (host instanceof Worker worker) {
      cluster.oracle.died(worker.id);
    }
    long downtime = dice.millis(100, 5_000);
    world.after(downtime, () -> cluster.restart(host));
    notice(host, downtime);
  }

  /** The backup is of this very moment, so the oracle still knows all. The new cluster cannot. */
  private void restore() {
    world.tell("operator", () -> "stops every node, and restores a backup");
    Stream.concat(cluster.coordinators.stream(), cluster.workers.stream())
        .filter(host -> !host.isDead())
        .forEach(this::stop);
    cluster.restore = new Restore("restore-" + world.events(), world.now());
    cluster.oracle.restored();
  }

  private void partition(Host host) {
    long millis = dice.millis(200, 15_000);
    int ways = dice.between(1, 3);
    world.tell(host, () -> "is cut off" + (ways == 3 ? "" : " one way") + " for " + millis + " ms");
    host.muteUntil = Math.max(host.muteUntil, ways != 1 ? world.now() + millis : 0);
    host.deafUntil = Math.max(host.deafUntil, ways != 2 ? world.now() + millis : 0);
    notice(host, millis);
  }

  /** Others notice an absence after a while, and its end after a shorter one. */
  private void notice(Host host, long absence) {
    world.after(
        host.isDead() ? dice.millis(1, Uplink.SILENCE_MILLIS) : Uplink.SILENCE_MILLIS,
        () -> {
          cluster.reviewLinks();
          cluster.logs.forEach(ShardLog::checkLeader);
        });
    world.after(absence + dice.millis(1, Uplink.HEARTBEAT_MILLIS), cluster::reviewLinks);
  }

  private void changeCatalog() {
    Definitions now = cluster.definitions;
    if (!now.held().isEmpty() && dice.chance(0.2)) {
      world.tell("operator", () -> "releases " + now.held());
      now.held().forEach(tool -> cluster.oracle.held(tool, false));
      publish(now.holding(Set.of()));
    } else if (now.held().isEmpty() && world.strikes(Fault.HOLD)) {
      String tool = dice.among(Toolbox.WRITES);
      world.tell("operator", () -> "holds " + tool);
      publish(now.holding(Set.of(tool)));
      world.after(CATALOG_LAG_MILLIS, () -> cluster.oracle.held(tool, true));
    } else if (world.strikes(Fault.REDEFINITION)) {
      Tool tool = cluster.defineTool(dice.among(Toolbox.ALL));
      cluster.oracle.redefined(
          requireNonNull(now.tools().get(tool.name())), tool, world.now() + CATALOG_LAG_MILLIS);
      publish(now.with(tool));
    } else if (world.strikes(Fault.GUESSING_OFF)) {
      boolean enabled = !now.guessing().enabled();
      world.tell("operator", () -> "switches guessing " + (enabled ? "on" : "off"));
      world.reachedIf(!enabled && cluster.oracle.hasGuessesOpen(), Race.GUESSING_DROPPED);
      publish(now.with(new Catalog.Guessing(enabled, null, now.guessing().unlimited())));
    }
  }

  private void publish(Definitions next) {
    catalogChangedAt = world.now();
    cluster.definitions = next;
    for (Coordinator node : cluster.coordinators) {
      world.after(dice.millis(1, CATALOG_LAG_MILLIS), () -> node.catalog.definitions = next);
    }
  }
}
