package dev.forkline.sim.cluster;

import dev.forkline.core.growth.Growth;
import dev.forkline.core.guard.CallGate;
import dev.forkline.core.guard.OpenGate;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.sharing.SharedReads;
import dev.forkline.core.speculation.Planner;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.WorkerId;
import dev.forkline.sim.world.VirtualCourier;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One life of a coordinator: what its leaders share. */
final class Coordinator extends Host {
  private static final long GOSSIP_MILLIS = 250;

  final PlantedBugs bugs;
  final CatalogCopy catalog;
  final Links links;
  final Limiter limiter;
  final VirtualCourier courier;
  final CountedGate gate;
  final CountedPlanner planner;

  /** How far its clock is ahead of true time. */
  final long skew;

  private final Cluster cluster;
  private final Speculator speculator;
  private final Map<Integer, Tenure> tenures = new TreeMap<>();
  private @Nullable Growth growth;
  private boolean gossipDue;

  Coordinator(Cluster cluster, String name) {
    super(cluster.world, name);
    this.cluster = cluster;
    int most = world.maxSkewMillis() / 2;
    skew = world.dice().oneOf(-most, most, world.dice().between(-most, most));
    growth = cluster.metadata.growth();
    bugs = new PlantedBugs(cluster);
    catalog =
        new CatalogCopy(bugs, cluster.definitions, cluster.restore, cluster.setting.serverLimit());
    links = new Links(cluster, this);
    limiter = new Limiter(cluster, this);
    long keptBytes =
        world.dice().oneOf(2_000L, SharedReads.MAX_KEPT_BYTES, SharedReads.MAX_KEPT_BYTES);
    courier = new VirtualCourier(name, ++cluster.lives, keptBytes, new SharingLinks(cluster, this));
    speculator = new Speculator(catalog);
    Planner chosen =
        cluster.setting.hostilePlanner() ? new HostilePlanner(world.dice()) : speculator;
    planner = new CountedPlanner(chosen, speculator.cacheEvidence(), this::gossipSoon);
    Consumer<CallGate.Target> onHedge = target -> cluster.oracle.hedged(target);
    gate =
        cluster.setting.guarded()
            ? new CountedGate(
                world,
                limiter.guard,
                new GateRules(world, limiter.guard, catalog, planner),
                () -> cluster.oracle.guardAdmittedSpeculation(),
                limiter::stayAwake,
                onHedge)
            : new CountedGate(world, new OpenGate(), null, () -> {}, () -> {}, onHedge);
  }

  long clock() {
    return world.now() + skew;
  }

  @Override
  void woke(long millis) {
    links.losses().stoodStill(millis);
  }

  /** The hostile planner takes no orders. */
  boolean mayGuess() {
    return catalog.definitions.guessing().enabled() || cluster.setting.hostilePlanner();
  }

  @Nullable Growth growth() {
    return growth;
  }

  /** By its copy of the metadata. */
  int shards() {
    return growth == null ? cluster.setting.shards() : growth.shards();
  }

  void heed(Growth latest) {
    growth = latest;
    tenures().forEach(tenure -> tenure.heed(shards(), latest));
  }

  void lead(int shard, Tenure tenure) {
    withTenure(shard, Tenure::resign);
    tenures.put(shard, tenure);
    tenure.heed(shards(), growth);
  }

  List<Tenure> tenures() {
    return tenures.values().stream().filter(tenure -> !tenure.isOver()).toList();
  }

  void withTenure(int shard, Consumer<Tenure> action) {
    Tenure tenure = tenures.get(shard);
    if (tenure != null && !tenure.isOver()) {
      action.accept(tenure);
    }
  }

  private List<Term> terms() {
    return tenures.values().stream().map(Tenure::serving).filter(Objects::nonNull).toList();
  }

  void withTerm(int shard, Consumer<Term> action) {
    withTerms(seat -> seat.shard() == shard, action);
  }

  void withTerms(Predicate<ShardTerm> which, Consumer<Term> action) {
    terms().stream()
        .filter(term -> which.test(term.seat))
        .forEach(term -> run(() -> action.accept(term)));
  }

  void joined(WorkerId worker) {
    links.losses().joined(worker);
    terms().forEach(term -> term.post(new Event.WorkerJoined(worker)));
  }

  void lost(WorkerId worker) {
    links.losses().lost(worker);
    terms().forEach(term -> term.post(new Event.WorkerLost(worker)));
  }

  private void gossipSoon() {
    if (!gossipDue && cluster.coordinators.size() > 1) {
      gossipDue = true;
      after(GOSSIP_MILLIS, this::gossip);
    }
  }

  private void gossip() {
    gossipDue = false;
    byte[] news = speculator.gossip();
    for (Coordinator peer : cluster.coordinators) {
      if (news != null && !peer.equals(this)) {
        cluster.network.send(this, peer, () -> peer.speculator.absorb(news, peer.clock()));
      }
    }
  }

  @Nullable String leftovers() {
    for (Term term : terms()) {
      if (!term.isIdle()) {
        return term + " still holds " + term.census();
      }
    }
    if (!isDead() && (gate.outstanding() > 0 || planner.open() > 0)) {
      return "%s has %d permits not given back and %d lookaheads not closed"
          .formatted(name, gate.outstanding(), planner.open());
    }
    long held = links.readRoom().heldBytes() + links.argsRoom().heldBytes();
    if (!isDead() && held != 0) {
      return name + " has " + held + " bytes of room not given back";
    }
    if (!isDead() && (courier.sharedReads.queries() > 0 || courier.sharedReads.keptBytes() > 0)) {
      return name + " still holds shared calls or replies";
    }
    return isDead() ? null : limiter.leftovers();
  }
}
