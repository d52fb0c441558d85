package dev.forkline.coordinator.workers;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.port.ArgsRoom;
import dev.forkline.core.port.SealKey;
import dev.forkline.core.port.WorkerGroup;
import dev.forkline.core.port.WorkerLosses;
import dev.forkline.core.port.Workers;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.room.ByteBudget;
import dev.forkline.core.room.ReadRoom;
import dev.forkline.core.room.ShardShare;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.runbook.Json;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Link;
import dev.forkline.transport.config.NodeConfig;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Picks workers for calls, carries messages both ways, and finds those that are dead or paused. */
public final class WorkerPool implements Workers, Link.Handler {
  /** This node's leaders. The calls come on network threads. */
  public interface Listener {
    void reported(WorkerId worker, FromWorker message);

    /** For a large report. {@code done} runs once what it leads to is committed, or cannot be. */
    default void reported(WorkerId worker, FromWorker message, String namespace, Runnable done) {
      reported(worker, message);
      done.run();
    }

    void digested(WorkerId worker, Uplink.Fingerprint fingerprint);

    void joined(WorkerId worker);

    void lost(WorkerId worker);

    /** Says which shards will send a draining worker nothing more. */
    CompletableFuture<Downlink.Clear> clear(WorkerId worker);

    /** Null until this node knows it. */
    default @Nullable String clusterId() {
      return null;
    }

    /** Why a namespace's open reads of a tool must stop, or null unless that is certain. */
    default @Nullable String whyBarred(String namespace, Json tool) {
      return null;
    }
  }

  private record Roster(List<WorkerId> up, WorkerOrder takingCalls) {}

  private static final Logger LOG = LoggerFactory.getLogger(WorkerPool.class);
  private static final Comparator<WorkerLink> BY_NAME =
      Comparator.<WorkerLink, String>comparing(worker -> worker.id.name())
          .thenComparing(worker -> worker.id.incarnation());

  private final ReplyPacing intake = new ReplyPacing();
  private volatile int replicas = 1;
  private final List<SealKey> sealKeys;

  private final String self;
  private final Listener listener;
  private final WorkerRelay workerRelay;
  private final WorkerSubset subset;
  private final Map<Link, WorkerLink> byLink = new ConcurrentHashMap<>();
  private final Map<WorkerId, WorkerLink> byId = new ConcurrentHashMap<>();
  private final LostWorkers departed = new LostWorkers();
  private final WorkerLosses losses = new WorkerLosses(ClusterClock::monotonicMillis);
  private Downlink.DigestKeys digestKeys;
  private boolean keepsKeys;
  private volatile Roster roster;
  private volatile String region = NodeConfig.DEFAULT_REGION;
  private Downlink.@Nullable Coordinators coordinators;
  private volatile @Nullable PoolReach pools;
  private volatile boolean usesKeys;
  private volatile boolean cutOff;
  private volatile LateBeats late = LateBeats.NONE;
  private volatile long pulsedAt = ClusterClock.monotonicMillis();

  public WorkerPool(Listener listener, Peers peers, ClusterTokens tokens) {
    sealKeys = tokens.keysFor("seals of calls").stream().map(SealKey::parse).toList();
    digestKeys = new Downlink.DigestKeys(tokens.keysFor("digests of writes"));
    this.listener = listener;
    self = peers.self();
    roster = new Roster(List.of(), new WorkerOrder(List.of(), NodeConfig.DEFAULT_REGION));
    workerRelay = new WorkerRelay(peers, this, listener);
    subset = new WorkerSubset(peers, this, departed);
  }

  /** Called once, before this node leads. */
  public void reachPoolsBy(PoolReach reach) {
    pools = reach;
  }

  private PoolReach pools() {
    return requireNonNull(pools);
  }

  @Override
  public WorkerGroup pool(PoolId pool) {
    return pools().group(pool);
  }

  @Override
  public WorkerLosses losses() {
    return losses;
  }

  @Override
  public boolean isBelieved(WorkerId worker) {
    return worker.pool() == null || pools().isBelieved(worker);
  }

  public ReplyPacing intake() {
    return intake;
  }

  public WorkerRelay workerRelay() {
    return workerRelay;
  }

  public WorkerSubset subset() {
    return subset;
  }

  @Override
  public BooleanSupplier summon(int shard, int shards, List<WorkerId> named) {
    return subset.summon(shard, shards, named);
  }

  Stream<WorkerLink> links() {
    return byId.values().stream().filter(worker -> worker.up);
  }

  List<WorkerLink> picked() {
    return roster.takingCalls().workers();
  }

  WorkerOrder inOrder(Collection<WorkerLink> workers) {
    return new WorkerOrder(workers, region);
  }

  String region() {
    return region;
  }

  /** How many of these are in this node's region. */
  long countNear(Collection<WorkerLink> workers) {
    return workers.stream().filter(worker -> worker.region().equals(region)).count();
  }

  boolean hears(WorkerId worker) {
    WorkerLink link = byId.get(worker);
    return link != null && link.up;
  }

  @Override
  public @Nullable WorkerId pick() {
    WorkerOrder order = roster.takingCalls();
    return order.workers().isEmpty() ? null : order.pick().id;
  }

  @Override
  public @Nullable WorkerId pickForRetry() {
    WorkerOrder order = roster.takingCalls();
    return order.workers().isEmpty() ? null : order.pickInAnyRegion().id;
  }

  /** How long work waits on the workers: as long as their heartbeats are late. */
  public long lateMillis() {
    return late.millis();
  }

  @Override
  public List<WorkerId> all() {
    return roster.up();
  }

  @Override
  public boolean takesCalls(WorkerId worker) {
    WorkerLink link = byId.get(worker);
    if (link == null) {
      subset.miss(worker);
    }
    return link != null && link.takesCalls();
  }

  @Override
  public long clockMillis(WorkerId worker) {
    WorkerLink link = byId.get(worker);
    return link != null && link.up ? link.heartbeat.clockMillis() : departed.clockMillis(worker);
  }

  @Override
  public long clockAtLeastMillis(WorkerId worker) {
    WorkerLink link = byId.get(worker);
    return link != null && link.up
        ? ClusterClock.monotonicMillis() + link.clockOffset
        : departed.clockMillis(worker);
  }

  @Override
  public List<SealKey> sealKeys() {
    return usesKeys ? sealKeys : List.of();
  }

  @Override
  public boolean hasStopped(WorkerId worker) {
    return !hears(worker) && departed.hasExited(worker);
  }

  @Override
  public ReadRoom readRoom() {
    return intake.reads;
  }

  @Override
  public ByteBudget messageBudget(int shards) {
    return new ByteBudget(
        new ShardShare(
            MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.APPROVAL_MESSAGES), shards, replicas));
  }

  @Override
  public ArgsRoom argsRoom() {
    return intake.args;
  }

  @Override
  public boolean isCutOff() {
    return cutOff || subset.mayMissWorkers();
  }

  @Override
  public long deafMillis() {
    return ClusterClock.monotonicMillis() - pulsedAt;
  }

  void setCutOff(boolean cutOff) {
    this.cutOff = cutOff;
  }

  /** Sends a leader's order, which may be lost. */
  public void send(WorkerId worker, ToWorker message) {
    send(worker, message, () -> true);
  }

  /** A write is withdrawn unless {@code mayLeave} says so after all its waits in this node. */
  public void send(WorkerId worker, ToWorker message, BooleanSupplier mayLeave) {
    if (worker.pool() != null) {
      pools().send(worker, message, mayLeave);
      return;
    }
    if (!hears(worker)) {
      subset.miss(worker);
      workerRelay.send(worker, message);
    }
    WorkerLink link = byId.get(worker);
    if (link != null) {
      link.orders.send(message, mayLeave);
    }
  }

  /** Like an order, it may be lost. */
  public void advise(WorkerId worker, Downlink message) {
    WorkerLink link = byId.get(worker);
    if (link != null) {
      link.send(message);
    } else if (worker.pool() != null) {
      pools().advise(worker, message);
    }
  }

  /**
   * From now on calls are sealed, and workers get the keys of digests. It needs the fourth format.
   */
  public synchronized void useKeys() {
    if (!usesKeys) {
      usesKeys = true;
      byId.values().forEach(worker -> worker.send(digestKeys));
    }
  }

  /** From now on workers also get the keys of former tokens. It needs the fifth format. */
  public synchronized void keepKeysIn(Path file) {
    if (!keepsKeys) {
      keepsKeys = true;
      digestKeys = DigestKeyFile.add(file, digestKeys);
      byId.values().forEach(worker -> worker.send(digestKeys));
    }
  }

  /** Tells every worker, now and when it connects, which coordinators to dial. */
  public synchronized void advertise(
      long revision, List<String> addresses, Topology topology, int format) {
    replicas = topology.replicas();
    Contact contact = topology.coordinators().get(self);
    if (contact != null && !contact.region().equals(region)) {
      region = contact.region();
      publishRoster();
    }
    List<Downlink.Berth> berths = format >= Formats.SIXTH ? subset.follow(topology) : null;
    var next = new Downlink.Coordinators(revision, addresses, listener.clusterId(), berths);
    if (coordinators == null
        || !coordinators.addresses().equals(addresses)
        || !Objects.equals(coordinators.berths(), berths)
        || !Objects.equals(coordinators.cluster(), next.cluster())) {
      coordinators = next;
      byId.values().forEach(worker -> worker.send(next));
    }
  }

  public List<NodeStatus.Worker> status() {
    return byId.values().stream()
        .filter(worker -> worker.up)
        .sorted(BY_NAME)
        .map(
            w ->
                new NodeStatus.Worker(
                    w.id, w.heartbeat.openCalls(), w.heartbeat.draining(), w.toldRegion()))
        .toList();
  }

  /** The time of day on each worker that is up, and tells it. */
  public Map<WorkerId, Long> wallClocks() {
    var clocks = new HashMap<WorkerId, Long>();
    for (WorkerLink worker : byId.values()) {
      Long told = worker.heartbeat.wallMillis();
      if (worker.up && told != null) {
        clocks.put(worker.id, told + ClusterClock.monotonicMillis() - worker.heartbeatAt);
      }
    }
    return clocks;
  }

  /** Called at every pulse. */
  public void check() {
    losses.stoodStill(deafMillis());
    pulsedAt = ClusterClock.monotonicMillis();
    for (WorkerLink worker : byId.values()) {
      if (worker.fallsSilent()) {
        down(worker, "has fallen silent");
      }
    }
    late =
        LateBeats.of(
            picked().stream()
                .map(it -> new LateBeats.Beat(it.lateMillis, it.callsPerBeat.lastGiven())));
    departed.takeToCheck().forEach(this::checkExit);
  }

  @Override
  public synchronized void opened(Link link) {
    var worker = new WorkerLink(link, listener::reported);
    byLink.put(link, worker);
    WorkerLink replaced = byId.put(worker.id, worker);
    if (replaced != null) {
      down(replaced, "has dialled again, and messages may be lost");
      replaced.link.close();
    }
    if (coordinators != null) {
      worker.send(coordinators);
    }
    if (usesKeys) {
      worker.send(digestKeys);
    }
  }

  @Override
  public void received(Link link, byte[] message) {
    WorkerLink worker = requireNonNull(byLink.get(link));
    worker.heard();
    switch (Codec.decode(message, Uplink.class)) {
      case Uplink.Report(var report) -> pass(worker.id, report);
      case Uplink.Heartbeat heartbeat -> onHeartbeat(worker, heartbeat);
      case Uplink.Ties ties -> onTies(worker, ties);
      case Uplink.Pong(long sentAt) -> onPong(worker, sentAt);
      case Uplink.Exited(var other) -> departed.exited(other);
      case Uplink.Fingerprint fingerprint -> listener.digested(worker.id, fingerprint);
      case Uplink.EarlierFingerprints _ -> {}
      case Uplink.Calling(var namespace, var tool) -> {
        String why = listener.whyBarred(namespace, tool);
        if (why != null) {
          worker.send(new Downlink.Barred(namespace, tool, why));
        }
      }
    }
  }

  @Override
  public ByteBudget room(Link link) {
    return intake.arriving;
  }

  @Override
  public void received(Link link, byte[] message, ByteBudget.Reservation portion) {
    WorkerLink worker = requireNonNull(byLink.get(link));
    FromWorker report = ((Uplink.Report) Codec.decode(message, Uplink.class)).message();
    int bytes = message.length;
    listener.reported(
        worker.id, report, portion.line().namespace(), () -> intake.onCommitted(portion, bytes));
    workerRelay.reported(worker.id, report);
  }

  private void pass(WorkerId worker, FromWorker report) {
    listener.reported(worker, report);
    workerRelay.reported(worker, report);
  }

  @Override
  public void closed(Link link) {
    WorkerLink worker = requireNonNull(byLink.remove(link));
    down(worker, "has closed its link");
    byId.remove(worker.id, worker);
  }

  private void onHeartbeat(WorkerLink worker, Uplink.Heartbeat heartbeat) {
    boolean changed = !worker.up || heartbeat.draining() != worker.heartbeat.draining();
    if (worker.heartbeat.clockMillis() > 0) {
      long gapMillis = heartbeat.clockMillis() - worker.heartbeat.clockMillis();
      worker.lateMillis = Math.max(0, gapMillis - Uplink.HEARTBEAT_MILLIS);
    }
    worker.heartbeatAt = ClusterClock.monotonicMillis();
    worker.clockOffset = heartbeat.clockMillis() - ClusterClock.monotonicMillis();
    worker.heartbeat = heartbeat;
    worker.orders.reportDelays();
    if (worker.link.format() >= Formats.SIXTH
        && worker.roundTrip.isDue(worker.callsPerBeat.isUsed())) {
      worker.send(new Downlink.Ping(worker.heartbeatAt));
    }
    worker.callsPerBeat.renew(heartbeat.strain(), worker.lateMillis, late.usualMillis());
    worker.load.set(heartbeat.openCalls());
    if (changed) {
      up(worker);
    }
    subset.onHeartbeat(worker);
    if (heartbeat.draining()) {
      listener.clear(worker.id).thenAccept(worker::send);
    }
  }

  private void onPong(WorkerLink worker, long sentAt) {
    worker.roundTrip.took(Math.max(0, ClusterClock.monotonicMillis() - sentAt));
    if (worker.picked && roster.takingCalls().misplaces(worker)) {
      publishRoster();
    }
  }

  private void onTies(WorkerLink worker, Uplink.Ties ties) {
    boolean wasVisitor = worker.isVisitor();
    worker.ties = ties;
    if (worker.up && wasVisitor != worker.isVisitor()) {
      publishRoster();
    }
  }

  private synchronized void up(WorkerLink worker) {
    boolean wasUp = worker.up;
    worker.up = worker.link.isOpen();
    publishRoster();
    if (worker.up && !wasUp) {
      listener.joined(worker.id);
    }
  }

  private synchronized void down(WorkerLink worker, String why) {
    if (worker.up) {
      departed.lost(worker.id, worker.heartbeat.clockMillis());
      worker.up = false;
      publishRoster();
      LOG.atLevel(worker.isVisitor() ? Level.DEBUG : Level.INFO)
          .log("Worker {} {}", worker.id.name(), why);
      listener.lost(worker.id);
    }
  }

  private synchronized void publishRoster() {
    List<WorkerLink> up = links().sorted(BY_NAME).toList();
    var visiting =
        up.stream()
            .filter(WorkerLink::takesCalls)
            .collect(Collectors.partitioningBy(WorkerLink::isVisitor));
    var picked = new LinkedHashSet<>(requireNonNull(visiting.get(false)));
    for (WorkerLink visitor : inOrder(requireNonNull(visiting.get(true))).workers()) {
      long rivals = visitor.region().equals(region) ? countNear(picked) : picked.size();
      if (rivals < WorkerSubset.FEWEST_WORKERS) {
        picked.add(visitor);
      }
    }
    up.forEach(worker -> worker.picked = picked.contains(worker));
    roster = new Roster(up.stream().map(worker -> worker.id).toList(), inOrder(picked));
  }

  /** Only a process on the same machine can tell an exit from a pause or a partition. */
  private void checkExit(WorkerId worker) {
    if (Incarnations.hasExited(worker.incarnation())) {
      departed.exited(worker);
      return;
    }
    roster.up().stream()
        .filter(other -> Incarnations.samePlace(other.incarnation(), worker.incarnation()))
        .map(byId::get)
        .filter(Objects::nonNull)
        .findAny()
        .ifPresent(witness -> witness.send(new Downlink.Check(worker)));
  }
}
