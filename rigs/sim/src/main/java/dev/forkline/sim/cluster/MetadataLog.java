package dev.forkline.sim.cluster;

import static dev.forkline.sim.world.Violation.require;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.growth.Headway;
import dev.forkline.core.state.EndedWorkflow;
import dev.forkline.core.state.LockTicket;
import dev.forkline.core.state.Progress;
import dev.forkline.core.state.Remit;
import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Status;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.Submission;
import dev.forkline.core.state.WorkflowKey;
import dev.forkline.core.state.Write;
import dev.forkline.sim.world.Fault;
import dev.forkline.sim.world.Race;
import dev.forkline.sim.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The metadata's part in growth. It never fails, but each node's copy may lag by any time. */
final class MetadataLog {
  private static final int MAX_SHARDS = 8;
  private static final long LOOK_MILLIS = 100;
  private static final int ALL = Integer.MAX_VALUE;

  private final Cluster cluster;
  private final World world;
  private final Map<Coordinator, Integer> versions = new HashMap<>();
  private @Nullable Growth growth;
  private int version;

  MetadataLog(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  @Nullable Growth growth() {
    return growth;
  }

  int shards() {
    return growth == null ? cluster.setting.shards() : growth.shards();
  }

  /** An operator's order. */
  void growOrGiveUp() {
    int to = shards() * world.dice().between(2, 3);
    if (growth != null && growth.isUnderWay()) {
      if (world.dice().chance(0.05)) {
        publish(growth.abandoned("cancelled", world.now()));
      }
    } else if (to <= MAX_SHARDS) {
      while (cluster.logs.size() < to) {
        cluster.logs.add(new ShardLog(cluster, cluster.logs.size()));
        cluster.logs.getLast().elect();
      }
      publish(Growth.begin(growth, shards(), to, world.now()));
    }
  }

  private void look(Growth current) {
    if (!current.equals(growth)) {
      return;
    }
    List<Headway> reports =
        cluster.coordinators.stream()
            .filter(Host::isInTouch)
            .flatMap(node -> node.tenures().stream())
            .map(tenure -> tenure.steward.headway())
            .toList();
    Growth next = current.next(reports, world.now());
    if (next.equals(current)) {
      world.after(LOOK_MILLIS, () -> look(current));
    } else {
      publish(next);
    }
  }

  private void publish(Growth next) {
    world.tell("metadata", next::toString);
    growth = next;
    for (int shard = 0; shard < next.from(); shard++) {
      if (next.stage() == GrowthStage.DONE) {
        checkCopies(shard, next);
      } else if (next.stage() != GrowthStage.SEALING
          && storeOf(shard).remit() instanceof Remit.Sealed sealed) {
        world.reachedIf(sealed.shards() == next.from(), Race.SEAL_IS_LIFTED);
      }
    }
    int number = ++version;
    for (Coordinator node : cluster.coordinators) {
      long lag = world.dice().millis(1, world.strikes(Fault.LATE_MESSAGE) ? 8_000 : 300);
      node.after(
          lag,
          () -> {
            if (versions.merge(node, number, Math::max) == number) {
              node.heed(next);
            }
          });
    }
    if (next.isUnderWay()) {
      world.after(LOOK_MILLIS, () -> look(next));
    }
  }

  private Store storeOf(int shard) {
    return cluster.logs.get(shard).committed();
  }

  private void checkCopies(int shard, Growth done) {
    Store parent = storeOf(shard);
    int to = done.to();
    world.reachedIf(shard >= done.first(), Race.GROWS_TWICE);
    require(parent.remit() instanceof Remit.Sealed, "a parent is sealed at the switch", shard);
    Stream.concat(parent.live().stream(), parent.endings(0, ALL).stream().map(EndedWorkflow::key))
        .filter(key -> key.shard(done.from()) == shard)
        .forEach(key -> compare(parent, key.shard(to), key, store -> allOf(key, store)));
    Stream.concat(
            parent.openKeys().stream().map(SharedKey::id), parent.appliedKeys(null, ALL).stream())
        .map(id -> java.util.Objects.requireNonNull(parent.key(id)))
        .filter(key -> key.shard(done.from()) == shard)
        .forEach(
            key ->
                compare(
                    parent, key.shard(to), key.id(), store -> Arrays.asList(store.key(key.id()))));
    for (LockTicket ticket : parent.lockTickets()) {
      WorkflowKey lock = ticket.bid().lock();
      compare(parent, lock.shard(to), lock, store -> lineOf(lock, store));
      world.reachedIf(ticket.award() == null && lock.shard(to) != shard, Race.GROWS_WITH_A_LINE);
    }
    parent.alerts(null, ALL).stream()
        .filter(key -> key.shard(done.from()) == shard)
        .forEach(
            key -> compare(parent, key.shard(to), key, store -> Arrays.asList(store.firing(key))));
    world.reachedIf(
        parent.openKeys().stream().anyMatch(key -> key.id().shard(to) != shard),
        Race.GROWS_WITH_KEY_OPEN);
    world.reachedIf(
        parent.writes().stream()
            .filter(write -> write.state().stage() instanceof Write.Stage.Released)
            .anyMatch(write -> write.order().id().workflow().shard(to) != shard),
        Race.GROWS_DURING_WRITE);
  }

  private void compare(Store parent, int heir, Object subject, Function<Store, List<?>> reading) {
    List<?> was = reading.apply(parent);
    List<?> is = reading.apply(storeOf(heir));
    require(
        was.equals(is), "a new shard holds exactly what its parent did", List.of(subject, was, is));
  }

  private static List<?> lineOf(WorkflowKey lock, Store store) {
    return store.lockTickets().stream()
        .filter(it -> it.bid().lock().equals(lock))
        .map(LockTicket::toString)
        .sorted()
        .toList();
  }

  private static List<?> allOf(WorkflowKey key, Store store) {
    Submission submission = store.submission(key);
    Progress progress = store.progress(key);
    boolean mayGoOn =
        progress != null && (!progress.status().isEnded() || progress.status() == Status.FAILED);
    return Arrays.asList(
        submission,
        mayGoOn && submission != null ? store.program(submission.program()) : null,
        progress,
        store.steps(key, 0, ALL),
        store.postscripts(key),
        store.writes().stream()
            .filter(write -> write.order().id().workflow().equals(key))
            .map(Write::toString)
            .sorted()
            .toList());
  }
}
