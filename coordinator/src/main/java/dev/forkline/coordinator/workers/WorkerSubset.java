package dev.forkline.coordinator.workers;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.LeadRank;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.ShardSet;
import dev.forkline.core.worker.Uplink;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's side of each worker's {@code LinkPlan}. It directs its own workers to the
 * leaders that need them, and has its peers do the same for this node.
 */
public final class WorkerSubset {
  public static final long EVERY_MILLIS = 200;

  /** With so few coordinators, every worker keeps a link to each. */
  private static final int MOST_WITH_ALL_LINKS = 5;

  /** A node that is home to fewer workers makes up the number with visitors. */
  static final int FEWEST_WORKERS = 4;

  /** Each worker has other homes, so a paused peer is not waited for. */
  private static final long ANSWER_MILLIS = 500;

  /**
   * Asks for the workers that are tied to these shards, those that are named, and so many more.
   *
   * @param spareIn the region that the spare ones must be in; null for any
   */
  @Since(Formats.SIXTH)
  record Summons(
      String to, ShardSet shards, List<WorkerId> named, int spare, @Nullable String spareIn) {}

  @Since(Formats.SIXTH)
  record Summoned(List<WorkerId> coming, List<WorkerId> exited) {}

  private static final PeerQuestion<Summons, Summoned> SUMMON =
      new PeerQuestion<>("summon", Summons.class, Summoned.class);

  private final Peers peers;
  private final WorkerPool pool;
  private final LostWorkers departed;
  private final Set<WorkerId> missed = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Topology topology;
  private volatile int coordinators;
  private volatile int shards = 1;
  private volatile boolean hearsMost;

  WorkerSubset(Peers peers, WorkerPool pool, LostWorkers departed) {
    this.peers = peers;
    this.pool = pool;
    this.departed = departed;
    peers.answer(SUMMON, summons -> completedFuture(passOn(summons)));
  }

  /** Returns what workers are to choose among, or null if they are to dial all. */
  @Nullable List<Downlink.Berth> follow(Topology topology) {
    this.topology = topology;
    shards = topology.shards();
    coordinators = topology.coordinators().size();
    return isOn()
        ? topology.coordinators().values().stream()
            .map(
                it ->
                    new Downlink.Berth(
                        it.id(), it.region(), it.zone(), it.isWitness(), it.linkAddress()))
            .toList()
        : null;
  }

  private boolean isOn() {
    return coordinators > MOST_WITH_ALL_LINKS;
  }

  /** A worker whose homes are on the larger side of a split has no cause to look for this node. */
  boolean mayMissWorkers() {
    return isOn() && !hearsMost;
  }

  /** Called every {@link #EVERY_MILLIS}. */
  public void check() {
    if (!isOn()) {
      return;
    }
    List<String> live = peers.live();
    Topology known = requireNonNull(topology);
    // The region that is left may have few of the machines, and most of each group.
    hearsMost = 2 * live.size() > coordinators || known.hasMetadataQuorum(live::contains);
    List<WorkerId> named = List.copyOf(missed);
    if (!named.isEmpty()) {
      named.forEach(missed::remove);
      live.forEach(peer -> ask(peer, new Summons(peers.self(), ShardSet.NONE, named, 0, null)));
    }
    boolean hasEnough = pool.picked().size() >= FEWEST_WORKERS;
    if (!hasEnough || (mayLead(known) && pool.countNear(pool.picked()) < FEWEST_WORKERS)) {
      String peer = live.get(ThreadLocalRandom.current().nextInt(live.size()));
      ask(
          peer,
          new Summons(
              peers.self(),
              ShardSet.NONE,
              List.of(),
              FEWEST_WORKERS,
              hasEnough ? pool.region() : null));
    }
  }

  private boolean mayLead(Topology known) {
    return known.leadRank(peers.self()) != LeadRank.WITNESS;
  }

  private void ask(String peer, Summons summons) {
    var _ =
        peers
            .ask(peer, SUMMON, summons, ANSWER_MILLIS)
            .thenAccept(answer -> answer.exited().forEach(departed::exited));
  }

  /** A leader has business with a worker that this node does not hear. */
  void miss(WorkerId worker) {
    if (isOn() && worker.pool() == null) {
      missed.add(worker);
    }
  }

  /** As {@link WorkerPool#summon}. */
  BooleanSupplier summon(int shard, int count, List<WorkerId> named) {
    if (!isOn()) {
      return () -> true;
    }
    pool.losses().supposeOne();
    var led = new ShardSet(count, List.of(shard));
    // Ahead of its first order, so that the next leader finds them however soon it comes.
    pool.picked().stream()
        .filter(it -> it.ties != null)
        .forEach(it -> it.send(new Downlink.Directions(true, led, List.of())));
    long giveUpAt = ClusterClock.monotonicMillis() + Uplink.SILENCE_MILLIS;
    var answers =
        peers.askAll(SUMMON, new Summons(peers.self(), led, named, 0, null), ANSWER_MILLIS);
    return () ->
        ClusterClock.monotonicMillis() >= giveUpAt
            || (answers.isDone() && haveCome(answers.join().values()));
  }

  private boolean haveCome(Collection<Summoned> answers) {
    var here = new HashSet<>(pool.all());
    return answers.stream().allMatch(answer -> here.containsAll(answer.coming()));
  }

  /** A node that is cut off from its peers says nothing, so that its workers find other homes. */
  void onHeartbeat(WorkerLink worker) {
    if (worker.ties != null && hearsMost && worker.heartbeats++ % 2 == 0) {
      direct(worker, null);
    }
  }

  private Summoned passOn(Summons summons) {
    var named = new HashSet<>(summons.named());
    pool.inOrder(pool.picked()).workers().stream()
        .filter(worker -> summons.spareIn() == null || worker.region().equals(summons.spareIn()))
        .limit(summons.spare())
        .forEach(worker -> named.add(worker.id));
    List<WorkerLink> coming =
        pool.links().filter(it -> named.contains(it.id) || it.isTiedTo(summons.shards())).toList();
    coming.forEach(worker -> direct(worker, summons.to()));
    return new Summoned(
        coming.stream().map(worker -> worker.id).toList(),
        summons.named().stream().filter(pool::hasStopped).toList());
  }

  private void direct(WorkerLink worker, @Nullable String alsoTo) {
    Uplink.Ties ties = worker.ties;
    if (ties != null) {
      int count = shards;
      Stream<String> leaders =
          ties.shards().among(count).shards().stream()
              .flatMap(shard -> Stream.ofNullable(peers.leader(shard)));
      worker.send(
          new Downlink.Directions(
              worker.picked,
              ShardSet.of(count, shard -> peers.self().equals(peers.leader(shard))),
              Stream.concat(leaders, Stream.ofNullable(alsoTo)).distinct().toList()));
    }
  }
}
