package dev.forkline.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.port.SealKey;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.port.WorkerLosses;
import dev.forkline.core.port.Workers;
import dev.forkline.core.room.BulkPace;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.ShardSet;
import dev.forkline.core.worker.Uplink;
import dev.forkline.sim.world.Dice;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What one coordinator believes about the workers. Heartbeats are implied, not sent. */
final class Links implements Workers {
  private static final long SUMMON_EVERY_MILLIS = 200;

  private final Cluster cluster;
  private final Coordinator node;
  private final Dice dice;
  private final ReadRoom room;
  private final ArgsRoom args;
  private final Group own = new Group(null);
  private final WorkerLosses losses;
  private boolean paymentDue;
  private final List<WorkerId> up = new ArrayList<>();
  private final List<WorkerId> takingCalls = new ArrayList<>();
  private final List<WorkerId> picked = new ArrayList<>();
  private boolean recruiting;
  private final Map<WorkerId, Long> readings = new HashMap<>();

  Links(Cluster cluster, Coordinator node) {
    this.cluster = cluster;
    this.node = node;
    dice = cluster.world.dice();
    // The first coordinators have run for long, with the first workers.
    long now = cluster.world.now();
    losses = new WorkerLosses(cluster.world::now, now == World.START ? 0 : now);
    // A reply has some 60 bytes.
    room =
        cluster.world.mix().has(Fault.SHORT_OF_ROOM)
            ? new ReadRoom(
                dice.oneOf(40, 200, 600, 2_000), dice.oneOf(1, 50, 80), dice.oneOf(1, 2, 1_000))
            : ReadRoom.unlimited();
    args =
        cluster.world.mix().has(Fault.SHORT_OF_ROOM)
            ? new ArgsRoom(cluster.world.dice().oneOf(1, 60, 600), 0)
            : ArgsRoom.unlimited();
    while (room.pace().tryToPay(BulkPace.CALL_BYTES)) {
      // What it has saved would pay for a whole simulation.
    }
  }

  /** Keeps time for the pace while anything waits for it. */
  void payBillsSoon() {
    BulkPace pace = room.pace();
    if (!paymentDue && pace.hasBills()) {
      paymentDue = true;
      node.after(
          dice.millis(1, 500),
          () -> {
            paymentDue = false;
            pace.advance(dice.between(1, 4), dice.between(0, 200));
            payBillsSoon();
          });
    }
  }

  @Override
  public WorkerLosses losses() {
    return losses;
  }

  @Override
  public ArgsRoom argsRoom() {
    return args;
  }

  @Override
  public ReadRoom readRoom() {
    return room;
  }

  /** Catches up with the heartbeats that would have come, and those that would not. */
  void review() {
    cluster.workers.forEach(Worker::reviewLine);
    List<WorkerId> before = List.copyOf(up);
    up.clear();
    takingCalls.clear();
    for (Worker worker : cluster.workers) {
      if (hears(worker)) {
        up.add(worker.id);
        readings.put(worker.id, worker.clock());
        if (!worker.isDraining()) {
          takingCalls.add(worker.id);
        }
      }
    }
    choose();
    before.stream().filter(worker -> !up.contains(worker)).forEach(node::lost);
    up.stream().filter(worker -> !before.contains(worker)).forEach(node::joined);
  }

  /** It makes do with one visitor, so that few workers are enough for a leader to lack some. */
  private void choose() {
    picked.clear();
    takingCalls.stream().filter(id -> cluster.worker(id).isAtHomeWith(node)).forEach(picked::add);
    if (picked.stream().noneMatch(own::has)) {
      takingCalls.stream().filter(own::has).limit(1).forEach(picked::add);
    }
    if (cluster.setting.hasSubsets() && !recruiting && picked.stream().noneMatch(own::has)) {
      recruiting = true;
      node.after(
          SUMMON_EVERY_MILLIS,
          () -> {
            recruiting = false;
            sendFor(dice.among(cluster.workers));
            choose();
          });
    }
  }

  boolean picks(WorkerId worker) {
    return picked.contains(worker);
  }

  /** Whether there is a link. If not, the worker is asked to make one. */
  boolean reachOrSendFor(Worker worker) {
    if (!worker.isLinkedTo(node)) {
      node.after(SUMMON_EVERY_MILLIS, () -> sendFor(worker));
    }
    return worker.isLinkedTo(node);
  }

  private boolean sendFor(Worker worker) {
    return worker.travels != null && worker.travels.summonTo(node);
  }

  @Override
  public BooleanSupplier summon(int shard, int shards, List<WorkerId> named) {
    var coming = new ArrayList<WorkerId>();
    for (Worker worker : cluster.workers) {
      Travels travels = worker.travels;
      if (travels == null) {
        continue;
      }
      losses().supposeOne();
      cluster.oracle.workersLinkToSome();
      if (picks(worker.id) && hears(worker)) {
        travels.follow(
            node, new Downlink.Directions(true, new ShardSet(shards, List.of(shard)), List.of()));
      }
      if ((named.contains(worker.id) || travels.ties(node).shards().meets(shard, shards))
          && sendFor(worker)) {
        coming.add(worker.id);
      }
    }
    long giveUpAt = cluster.world.now() + Uplink.SILENCE_MILLIS;
    return () -> up.containsAll(coming) || cluster.world.now() >= giveUpAt;
  }

  private boolean hears(Worker worker) {
    return worker.isLinkedTo(node)
        && !worker.isDead()
        && !worker.isPaused()
        && cluster.world.now() >= Math.max(worker.muteUntil, node.deafUntil);
  }

  @Override
  public WorkerGroup pool(PoolId pool) {
    return new Group(pool);
  }

  @Override
  public @Nullable WorkerId pick() {
    return own.pick();
  }

  @Override
  public List<WorkerId> all() {
    return own.all();
  }

  @Override
  public boolean takesCalls(WorkerId worker) {
    return own.takesCalls(worker);
  }

  @Override
  public long clockMillis(WorkerId id) {
    Worker worker = cluster.worker(id);
    if (hears(worker)) {
      readings.put(id, worker.clock() - dice.between(0, (int) Uplink.HEARTBEAT_MILLIS));
    }
    return requireNonNull(readings.get(id));
  }

  @Override
  public List<SealKey> sealKeys() {
    return List.of(SealKey.PUBLIC);
  }

  @Override
  public boolean hasStopped(WorkerId id) {
    return !up.contains(id) && cluster.worker(id).isKnownDead();
  }

  private final class Group implements WorkerGroup {
    private final @Nullable PoolId pool;

    Group(@Nullable PoolId pool) {
      this.pool = pool;
    }

    private boolean has(WorkerId worker) {
      return Objects.equals(pool, worker.pool());
    }

    @Override
    public @Nullable WorkerId pick() {
      List<WorkerId> takers = picked.stream().filter(this::has).toList();
      return takers.isEmpty() ? null : dice.among(takers);
    }

    @Override
    public List<WorkerId> all() {
      return up.stream().filter(this::has).toList();
    }

    @Override
    public boolean takesCalls(WorkerId worker) {
      return has(worker) && reachOrSendFor(cluster.worker(worker)) && takingCalls.contains(worker);
    }

    @Override
    public boolean hasTaker() {
      boolean found = WorkerGroup.super.hasTaker();
      if (!found && pool != null) {
        cluster.oracle.foundEmpty(pool);
      }
      return found;
    }

    @Override
    public long clockMillis(WorkerId worker) {
      return Links.this.clockMillis(worker);
    }

    @Override
    public boolean stagesCalls(WorkerId worker) {
      return cluster.worker(worker).line != null;
    }

    @Override
    public boolean hasStopped(WorkerId worker) {
      return false;
    }
  }
}
