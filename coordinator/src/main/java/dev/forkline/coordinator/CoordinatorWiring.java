package dev.forkline.coordinator;

import dev.forkline.coordinator.admission.AdmissionController;
import dev.forkline.coordinator.admission.DelayTolerance;
import dev.forkline.coordinator.admission.Gauges;
import dev.forkline.coordinator.admission.Load;
import dev.forkline.coordinator.admission.QuotaKeeper;
import dev.forkline.coordinator.backup.BackupTimer;
import dev.forkline.coordinator.backup.Checkpoints;
import dev.forkline.coordinator.backup.Uploads;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.IdleVolumes;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.coordinator.catalog.NamespaceQuota;
import dev.forkline.coordinator.catalog.TokenTable;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.clock.TimeFile;
import dev.forkline.coordinator.clock.WorkerClocks;
import dev.forkline.coordinator.deletion.Erasure;
import dev.forkline.coordinator.deletion.NamespaceDeletion;
import dev.forkline.coordinator.format.ClusterFormat;
import dev.forkline.coordinator.format.OlderSeeds;
import dev.forkline.coordinator.format.Upgrade;
import dev.forkline.coordinator.growing.Grower;
import dev.forkline.coordinator.growing.NewShardFounder;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.learning.LessonHomes;
import dev.forkline.coordinator.learning.Lessons;
import dev.forkline.coordinator.learning.UsersPredictor;
import dev.forkline.coordinator.limits.CapacityFile;
import dev.forkline.coordinator.limits.Limiter;
import dev.forkline.coordinator.membership.ClusterBinding;
import dev.forkline.coordinator.membership.EarlyElections;
import dev.forkline.coordinator.membership.ForcedRecovery;
import dev.forkline.coordinator.membership.LeadRequests;
import dev.forkline.coordinator.membership.Mover;
import dev.forkline.coordinator.membership.OldDiskWitnesses;
import dev.forkline.coordinator.membership.Readiness;
import dev.forkline.coordinator.membership.RemovedSeeds;
import dev.forkline.coordinator.membership.UsedTerms;
import dev.forkline.coordinator.metadata.LastTopology;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.MetadataReplica;
import dev.forkline.coordinator.peers.ClockCheck;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.pools.Pools;
import dev.forkline.coordinator.preload.Preloader;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.routing.PieceFinder;
import dev.forkline.coordinator.routing.Router;
import dev.forkline.coordinator.routing.ShardListing;
import dev.forkline.coordinator.shard.LeaderThreads;
import dev.forkline.coordinator.shard.NodeServices;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.coordinator.sharing.SharingMail;
import dev.forkline.coordinator.status.DataSize;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.coordinator.workers.ReplyPacing;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.coordinator.workers.WorkerRelay;
import dev.forkline.coordinator.workers.WorkerSilence;
import dev.forkline.coordinator.workers.WorkerSubset;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.speculation.Tactics;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Log;
import dev.forkline.replication.Witnesses;
import dev.forkline.replication.host.Hosts;
import dev.forkline.store.Archive;
import dev.forkline.store.Stores;
import dev.forkline.store.expiry.Retention;
import dev.forkline.transport.ClusterTokens;
import dev.forkline.transport.Incarnations;
import dev.forkline.transport.Network;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import dev.forkline.transport.certs.NodeTls;
import dev.forkline.transport.certs.TlsFiles;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires a coordinator's parts together, starts them, and stops them in the reverse order. */
final class CoordinatorWiring {
  record Report() {}

  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorWiring.class);
  private static final PeerQuestion<Report, NodeStatus> STATUS =
      new PeerQuestion<>("status", Report.class, NodeStatus.class);
  private static final long STATUS_MILLIS = 1_500;

  final NodeConfig config;
  private final Network network;
  private final Deque<AutoCloseable> started;
  private final long startedAt = ClusterClock.monotonicMillis();
  final ClusterClock clock = ClusterClock.ofThisMachine();
  private final DataDirectory data;
  private final DataSize dataSize;
  private final Stores stores;
  private final Preloader preloader;

  final ClusterFormat format;
  final Upgrade upgrade;
  final Mesh mesh;
  final MetadataCopy metadata;
  final AdmissionController admission;
  private final DelayTolerance tolerance = new DelayTolerance();
  private final QuotaKeeper quotas;
  final Speculator speculator;
  final Limiter limiter;
  private final WorkerSilence workerSilence;
  final HealthMonitor health;
  final Shards shards;
  final Pools pools;
  final Router router;
  final PieceFinder pieces;
  final ShardListing listing;
  final NamespaceDeletion deletion;
  final Host host;
  final ForcedRecovery recovery;
  final LiveFounder founder;
  final Grower grower;
  private final LeadRequests leadRequests;
  private final Mover mover;
  private final RemovedSeeds removedSeeds;
  private final LastTopology lastTopology;
  volatile LongSupplier requestWaitMillis = () -> 0;
  private volatile boolean stopping;
  private @Nullable TokenTable admittedBy;

  static CoordinatorWiring start(NodeConfig config, Observer observer) throws IOException {
    var started = new ArrayDeque<AutoCloseable>();
    try {
      return new CoordinatorWiring(
          config, (NodeConfig.Coordinator) config.duties(), observer, started);
    } catch (IOException | RuntimeException e) {
      closeAll(started);
      throw e;
    }
  }

  private CoordinatorWiring(
      NodeConfig config,
      NodeConfig.Coordinator duties,
      Observer observer,
      Deque<AutoCloseable> started)
      throws IOException {
    this.config = config;
    this.started = started;
    data = own(new DataDirectory(duties.data()));
    dataSize = new DataSize(data.root());
    Metadata founding = data.founding();
    boolean used = data.hasBeenUsed();

    network = own(network(config));
    network.acceptWorkerSecrets(duties.workerSecrets());
    if (data.isOfAnOlderRelease()) {
      OlderSeeds.requireNone(network, config.coordinators());
    }
    stores = own(Stores.open(data.stores(), retention(duties), this::expiryClock));
    stores.tellAgesBy(clock::before);
    var shelf = new VolumeStore(own(Archive.keepingAll(data.shelf())));

    format = new ClusterFormat(data.format(), network);
    own(new TimeFile(clock, data.time()));
    preloader = own(new Preloader());
    mesh = new Mesh(Contact.of(config), network, clock);
    var seeds = new Seeds(mesh, config.coordinators());
    removedSeeds = new RemovedSeeds(data.removedSeeds(), seeds);
    lastTopology = own(new LastTopology(data.lastTopology(), mesh));
    var clusterBinding =
        new ClusterBinding(
            data.clusterBinding(),
            seeds,
            founding == null ? null : founding.topology().clusterId());
    quotas = QuotaKeeper.among(mesh, this::shardsThatCount, this::quotaOf);
    admission = new AdmissionController(ClusterClock::monotonicMillis, quotas);
    metadata = own(new MetadataCopy(mesh, shelf, founding, format::get, this::take));
    stores.waiveBudgetWhile(this::isSpreading);
    stores.chargeOnly(this::staysHere);
    upgrade = new Upgrade(mesh, metadata, network::peers);
    Catalog catalog =
        metadata
            .catalog()
            .pausingWhile(() -> admission.closedFor() != null || !metadata.isCurrent());
    var homes = own(new LessonHomes(data.idleLessons(), mesh, metadata));
    speculator = new Speculator(catalog, UsersPredictor.orBuiltIn(), Tactics.ALL, homes);
    limiter = own(new Limiter(catalog, mesh, metadata, clock));
    SharingMail sharingMail = own(new SharingMail(mesh, clock));
    shards =
        own(
            new Shards(
                stores,
                mesh,
                new ClusterTokens(config.token()),
                new LeaderThreads(
                    Math.max(2, Runtime.getRuntime().availableProcessors()),
                    network.cadence(),
                    network::rouse),
                workers ->
                    new NodeServices(
                        mesh,
                        metadata,
                        format,
                        clock,
                        workers,
                        catalog,
                        admission,
                        limiter.guard(),
                        speculator,
                        sharingMail.sharedReads(),
                        observer,
                        duties.publicUrl())));
    shards.expectCoordinators(config.coordinators().size());
    pools =
        new Pools(
            mesh,
            mesh::contacts,
            metadata.catalog(),
            new ClusterTokens(config.token()),
            shards,
            ClusterClock::monotonicMillis);
    shards.workers().reachPoolsBy(pools.reach());
    admission.watchBulkWork(shards.workers().intake()::queuedMillis);
    workerSilence = new WorkerSilence(mesh, shards.workers(), this::members);
    health = own(new HealthMonitor(mesh, metadata, admission));
    router = new Router(mesh, metadata, admission);
    pieces = new PieceFinder(mesh, metadata, shards);
    listing = own(new ShardListing(mesh, metadata, shards));
    deletion = new NamespaceDeletion(mesh, metadata, shards, clock);
    own(new Uploads(mesh, own(new Checkpoints(mesh, shards, stores, data.checkpoints()))));
    own(new BackupTimer(mesh, metadata, clock, config.token(), data.checkpoints()));
    var metadataReplica =
        own(new MetadataReplica(mesh, shelf, seeds, clock, duties.replaceAfterMillis()));
    own(new IdleVolumes(shelf, List.of(metadata.catalog()::state, metadataReplica::catalog)));
    own(new Lessons(speculator, homes, mesh, clock, data.lessons())).start();
    own(new CapacityFile(limiter.guard().servers(), data.capacity()));
    limiter.start();
    sharingMail.start();

    follow(founding);
    network.listen(duties.listen(), new ByRole(mesh, shards.workers()));
    var witnesses =
        new OldDiskWitnesses(mesh, metadata, seeds, removedSeeds, health.disks(), origin(founding));
    host =
        own(
            Hosts.start(
                hostConfig(duties, clusterBinding, witnesses),
                log ->
                    log.group() == Topology.METADATA
                        ? metadataReplica.machine(log)
                        : shards.machine(log)));
    OldDiskWitnesses.answer(mesh, host);
    founder = own(new LiveFounder(config, mesh, used, it -> found(it, clusterBinding, witnesses)));
    UsedTerms.watch(mesh, host, limiter.guard()::newestTerm);
    recovery = new ForcedRecovery(mesh, host, clusterBinding, metadata::topology);
    grower = new Grower(mesh, metadata, clock, shards::headway);
    leadRequests = new LeadRequests(mesh, metadata, shards, health);
    mover =
        own(
            new Mover(
                host,
                mesh,
                metadata,
                shards::liveWorkflows,
                leadRequests,
                health,
                clock::isAgreed));
    ExecutorService reports = own(Threads.pool("status", 1));
    mesh.answer(STATUS, _ -> CompletableFuture.supplyAsync(this::status, reports));

    var pulse = own(new Pulse());
    schedule(pulse);
    var erasure =
        new Erasure(mesh, host, stores, shards, this::deletedNamespaces, this::expiryClock);
    pulse.every(Erasure.EVERY_MILLIS, erasure::check);
    metadataReplica.schedule(pulse);
    pools.schedule(pulse);
    pulse.start(network.bootstrap().config().group());
    metadata.start();
    health.start(host::syncMillis, workerSilence::isDeaf);
    mover.start();
  }

  /** After a failure half way, only a new start can tell what the disk holds. */
  private boolean found(Founding founding, ClusterBinding binding, OldDiskWitnesses witnesses) {
    Runnable write =
        Halt.onIoFailure(
            "the founding",
            () -> {
              Metadata first = data.foundUnused(config.id(), founding);
              format.useLabel();
              witnesses.founded(origin(first));
              metadata.founded(first);
              follow(first);
              Topology topology = first.topology();
              for (int group : topology.groups().keySet()) {
                host.found(topology.groupName(group), topology.members(group));
              }
            });
    return binding.foundIfFree(founding.clusterId(), write);
  }

  /** A founder whose record is damaged may have begun alone, with the replicas in its config. */
  private OldDiskWitnesses.Origin origin(@Nullable Metadata founding) {
    return founding == null
        ? new OldDiskWitnesses.Origin(data.isFounder(), Founding.replicasOf(config) > 1)
        : new OldDiskWitnesses.Origin(
            founding.topology().coordinators().size() == 1, founding.topology().isToSpread());
  }

  private static Network network(NodeConfig config) {
    var self = new Peer(config.id(), NodeRole.COORDINATOR, config.zone(), Incarnations.current());
    int threads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4);
    return new Network(self, config.token(), config.tls(), threads);
  }

  private static Retention retention(NodeConfig.Coordinator duties) {
    long history = duties.historyMillis();
    long budget = duties.diskBudgetBytes();
    return new Retention(
        history > 0 ? Duration.ofMillis(history) : Retention.DEFAULT.history(),
        budget > 0 ? budget : Retention.DEFAULT.diskBudgetBytes());
  }

  private HostConfig hostConfig(
      NodeConfig.Coordinator duties, ClusterBinding clusterBinding, Witnesses witnesses) {
    TlsFiles files = config.tls();
    Supplier<NodeTls> tls = files == null ? null : NodeTls.following(files);
    return new HostConfig(
        config.id(),
        duties.replication().resolve(),
        data.replication(),
        config.token(),
        clusterBinding::clusterId,
        tls == null ? null : () -> tls.get().sockets(),
        witnesses,
        format::get,
        HostConfig.Tuning.DEFAULT);
  }

  private void schedule(Pulse pulse) {
    var gauges = new Gauges(data.root());
    pulse.every(Pulse.MILLIS, mesh::findSilent);
    pulse.every(Pulse.MILLIS, new EarlyElections(host, mesh, health.disks())::check);
    pulse.every(Pulse.MILLIS, shards.workers()::check);

    pulse.every(WorkerSilence.EVERY_MILLIS, workerSilence::check);
    pulse.every(Pulse.MILLIS, this::alignClock);
    pulse.every(ClockCheck.EVERY_MILLIS, new ClockCheck(mesh, clock)::check);
    pulse.every(NamespaceDeletion.EVERY_MILLIS, deletion::reopenAbandoned);
    pulse.every(Upgrade.EVERY_MILLIS, upgrade::check);
    pulse.every(Grower.EVERY_MILLIS, grower::check);
    pulse.every(
        NewShardFounder.EVERY_MILLIS,
        new NewShardFounder(mesh, host, metadata, data.root().toFile(), stores)::check);
    pulse.every(Mesh.BEAT_MILLIS, () -> mesh.beat(isFitToLead()));
    pulse.every(LeadRequests.EVERY_MILLIS, () -> leadRequests.check(hasCaughtUpToLead()));
    pulse.every(Gauges.EVERY_MILLIS, shards::survey);
    pulse.every(Gauges.EVERY_MILLIS, () -> judge(gauges));
    pulse.every(Pulse.MILLIS, this::paceBulkWork);
    pulse.every(Mesh.BEAT_MILLIS, mesh::findDetours);
    pulse.every(WorkerRelay.EVERY_MILLIS, shards.workers().workerRelay()::search);
    pulse.every(WorkerSubset.EVERY_MILLIS, shards.workers().subset()::check);
  }

  /** Giving shards away comes first, and refusing work only where that does not help. */
  private void judge(Gauges gauges) {
    var load =
        new Load(
            gauges.heap(),
            gauges.diskFreeBytes(),
            shards.lagMillis(),
            requestWaitMillis.getAsLong(),
            shards.commitDelayMillis(),
            shards.workers().lateMillis(),
            shards.liveWorkflows(),
            health.finding().vitals().busyShare() * Runtime.getRuntime().availableProcessors());
    tolerance.read(health.finding().vitals().machineShare(), ClusterClock.monotonicMillis());
    health.take(load, tolerance.isCompiling() && !admission.hasLasted());
    admission.bear(tolerance.times(admission.hasLasted()));
    admission.read(load, health.excusesDelay());
  }

  ReplyPacing intake() {
    return shards.workers().intake();
  }

  private void paceBulkWork() {
    WorkerPool workers = shards.workers();
    long delayMillis = shards.tailDelayMillis() + workers.lateMillis();
    workers.intake().advance(Pulse.MILLIS, delayMillis);
  }

  private int shardsThatCount() {
    Topology topology = metadata.topology();
    return topology == null ? 0 : topology.shards();
  }

  private @Nullable NamespaceQuota quotaOf(String namespace) {
    return quotaIn(metadata.catalog().state(), namespace);
  }

  private static @Nullable NamespaceQuota quotaIn(CatalogState catalog, String namespace) {
    Namespace in = catalog.namespaces().get(namespace);
    return in == null ? null : in.quota();
  }

  private boolean isFitToLead() {
    return preloader.isWarm() && health.finding().fit() && hasCaughtUpToLead();
  }

  private boolean hasCaughtUpToLead() {
    return whyClosed() == null
        && Readiness.allowsLeading(
            config.id(), replicas(), metadata.topology(), metadata.isCurrent(), clock);
  }

  private Set<String> members() {
    Topology topology = metadata.topology();
    return topology == null ? Set.of() : topology.coordinators().keySet();
  }

  private void alignClock() {
    Topology topology = metadata.topology();
    if (topology != null) {
      if (!clock.isAgreed()) {
        var workers =
            WorkerClocks.of(shards.workers().wallClocks(), network.self(), network.peers());
        clock.witness(System.currentTimeMillis(), workers);
      }
      clock.voteWith(System::currentTimeMillis);
      clock.align(Mesh.holdersIn(topology).size());
    }
  }

  /** Until the time is agreed, it is 1970 and nothing is old enough to expire. */
  private long expiryClock() {
    return clock.isAgreed() ? clock.now() : 0;
  }

  private Set<String> deletedNamespaces() {
    return metadata.catalog().state().removalsSoFar().deleted();
  }

  private boolean staysHere(int shard) {
    Topology topology = metadata.topology();
    return topology != null
        && topology.isInUse(shard)
        && topology.group(shard).members().contains(config.id());
  }

  private boolean isSpreading() {
    Metadata copy = metadata.get();
    long freeBytes = data.root().toFile().getUsableSpace();
    return copy == null
        || RestoreSpread.excusesBudget(
            copy, mesh.live(), config.coordinators().size(), clock.now(), freeBytes)
        || RestoreSpread.awaitsLatecomers(copy.catalog(), clock.now(), freeBytes);
  }

  private void take(Metadata copy) {
    Halt.onFailure("joining the cluster", () -> OlderSeeds.requireUpgraded(copy)).run();
    format.reached(copy.format());
    lastTopology.note(copy);
    shards.expect(copy);
    shards.workers().keepKeysIn(data.digestKeys());
    shards.workers().useKeys();
    quotas.expect(namespace -> quotaIn(copy.catalog(), namespace) != null);
    Growth growth = copy.topology().growth();
    quotas.heed(
        copy.topology().shards(), growth != null && growth.stage() == Growth.GrowthStage.SEALING);
    admission.closeFor(
        copy.catalog().awaitsRestoreDate()
            ? "The restored cluster is still forming: its coordinators have yet to agree on the time."
            : Readiness.lackOfCopies(copy.topology(), config.coordinators().size()));
    removedSeeds.note(copy.topology());
    follow(copy);
    // Never the founding's list: workers would drop every coordinator that has joined since.
    shards.workers().advertise(copy.version(), linkAddresses(copy), copy.topology(), copy.format());
    admitWorkers(copy.catalog().tokenTable());
    preloader.take(copy.catalog());
  }

  @SuppressWarnings(
      "ReferenceEquality") // A change makes another table, and there may be many tokens.
  private void admitWorkers(TokenTable tokens) {
    if (tokens != admittedBy) {
      admittedBy = tokens;
      network.admitWorkers(tokens::standingOf);
    }
  }

  /** Dials the coordinators that the config and the metadata name. */
  private void follow(@Nullable Metadata copy) {
    var addresses = new TreeSet<String>();
    if (copy != null) {
      addresses.addAll(linkAddresses(copy));
      mesh.belongTo(copy.topology().clusterId());
      mesh.countOn(copy.topology());
    }
    config.coordinators().forEach(seed -> addresses.add(seed.toString()));
    mesh.dial(addresses);
  }

  private static List<String> linkAddresses(Metadata copy) {
    return copy.topology().coordinators().values().stream()
        .map(Contact::linkAddress)
        .distinct()
        .sorted()
        .toList();
  }

  @Nullable String whyNotReady() {
    String behind = whyNotCaughtUp();
    String waiting = behind != null ? behind : leadRequests.waitingFor();
    // The next node to stop would leave it shards, whether or not it is fit for them.
    return waiting != null || preloader.isWarm()
        ? waiting
        : "This coordinator is loading the code that its leaders need.";
  }

  private @Nullable String whyNotCaughtUp() {
    String closed = whyClosed();
    if (closed == null && founder.isEmpty()) {
      return "This coordinator is empty, and has heard of no cluster. If it is to join one, it cannot reach that. A new one needs `forkline init`, and one that has lost every disk `forkline restore`.";
    }
    return closed != null ? closed : Readiness.check(config.id(), replicas(), metadata, clock);
  }

  private @Nullable String whyClosed() {
    return stopping ? "This coordinator is stopping." : admission.closedFor();
  }

  private List<GroupStatus> replicas() {
    return host.logs().stream().map(Log::status).toList();
  }

  NodeStatus status() {
    Log metadataLog = host.log(Topology.METADATA);
    Metadata copy = metadata.get();
    return new NodeStatus(
        config.id(),
        whyNotReady(),
        admission.refusing(),
        ClusterClock.monotonicMillis() - startedAt,
        System.currentTimeMillis() - clock.now(),
        shards.lagMillis(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
        Runtime.getRuntime().maxMemory(),
        data.root().toFile().getUsableSpace(),
        data.root().toFile().getTotalSpace(),
        copy == null ? 0 : copy.version(),
        metadataLog == null ? null : metadataLog.status(),
        shards.status(),
        shards.workers().status(),
        health.finding(),
        dataSize.bytes(),
        metadata.catalog().format() >= Formats.SIXTH
            ? ((NodeConfig.Coordinator) config.duties()).advertisedApi().toString()
            : null);
  }

  CompletableFuture<Map<String, NodeStatus>> askAllForStatus() {
    return mesh.askAll(STATUS, new Report(), STATUS_MILLIS);
  }

  synchronized void handOff() {
    if (!stopping) {
      stopping = true;
      mesh.beat(false); // Or the others would hand the leaderships straight back.
      pools.handOff();
      mover.close();
      host.handOff();
    }
  }

  synchronized void close() {
    handOff();
    closeAll(started);
  }

  private <T extends AutoCloseable> T own(T part) {
    started.push(part);
    return part;
  }

  private static void closeAll(Deque<AutoCloseable> started) {
    while (!started.isEmpty()) {
      try {
        started.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the coordinator did not stop cleanly", e);
      }
    }
  }
}
