package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.growth.Consignment;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Headway;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.CallId;
import dev.forkline.core.state.Store;
import dev.forkline.core.state.WorkerId;
import dev.forkline.core.state.Write;
import dev.forkline.core.worker.Downlink;
import dev.forkline.core.worker.Uplink;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.runbook.Json;
import dev.forkline.store.ShardStore;
import dev.forkline.store.Stores;
import dev.forkline.transport.ClusterTokens;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's replicas of shards. It takes each message to the leader that it is for. */
public final class Shards implements WorkerPool.Listener, AutoCloseable {
  public static final PeerQuestion<Request, Reply> REQUEST =
      new PeerQuestion<>("request", Request.class, Reply.class);

  static final PeerTopic<Effect.Tell> KEYS = new PeerTopic<>("keys", Effect.Tell.class);
  static final PeerTopic<Effect.Consult> COPIES = new PeerTopic<>("copies", Effect.Consult.class);

  private final Stores stores;
  private final NodeServices node;
  private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final KeyMail keyMail =
      new KeyMail(tell -> post(tell.shard(), new Event.Told(tell.message())));
  private final AtomicInteger leaders = new AtomicInteger();
  private final SplitShards splitShards = new SplitShards();
  private final LeaderThreads threads;
  private final SideThreads side;
  private final RestoreGate restoreGate;
  private final StoreReaders readers = new StoreReaders();
  private final LongPolls polls =
      new LongPolls(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.POLLS_AT_LEADERS));
  private final LargeDefinitions definitions =
      new LargeDefinitions(MemoryPlan.OF_PROCESS.share(MemoryPlan.Budget.LARGE_DEFINITIONS));
  private volatile int named = 1;
  private volatile long lagMillis;
  private volatile long commitDelayMillis;
  private volatile long tailDelayMillis;

  /** The services are made from the pool of workers, which reports to these shards. */
  public Shards(
      Stores stores,
      Peers peers,
      ClusterTokens tokens,
      LeaderThreads threads,
      Function<WorkerPool, NodeServices> services) {
    this.threads = threads;
    this.stores = stores;
    node = services.apply(new WorkerPool(this, peers, tokens));
    restoreGate = new RestoreGate(node.metadata());
    side =
        new SideThreads(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2), node.admission()::used);
    node.metadata().catalog().findingProgramsIn(stores::program);
    node.mesh().answer(REQUEST, this::answer);
    node.mesh().answer(StewardShell.CONSIGN, this::take);
    node.metadata().watchGrowth(() -> stewards().forEach(StewardShell::heed));
    node.mesh().listen(KEYS, (_, tell) -> keyMail.deliver(tell));
    node.mesh().listen(COPIES, (_, it) -> post(it.shard(), new Event.Consulted(it.message())));
  }

  public WorkerPool workers() {
    return node.workers();
  }

  public Machine machine(Log log) {
    var replica = new ShardReplica(log, stores.shard(log.group()), this);
    replicas.put(log.group(), replica);
    return replica;
  }

  /** Called a few times a second. */
  public void survey() {
    side.survey(node.admission()::standing);
    long[] lags = sorted(LeaderShell::survey);
    long[] commitDelays = sorted(LeaderShell::takeCommitDelayMillis);
    lagMillis = median(lags);
    commitDelayMillis = median(commitDelays);
    tailDelayMillis = rootMeanSquare(lags) + rootMeanSquare(commitDelays);
    if (canLead()) {
      replicas.values().stream()
          .filter(ShardReplica::awaitsNode)
          .forEach(replica -> threads.execute(replica::leadIfElected));
    }
  }

  /** How long events wait for a leader: the median, so that one slow event is no overload. */
  public long lagMillis() {
    return lagMillis;
  }

  /** How much longer than their quickest the leaders' commits take, as a median too. */
  public long commitDelayMillis() {
    return commitDelayMillis;
  }

  /**
   * Both of those, with the worst leaders weighing most: what a few large commits cost the
   * workflows beside them.
   */
  public long tailDelayMillis() {
    return tailDelayMillis;
  }

  /** In all the shards that this node leads, at the last survey. */
  public int liveWorkflows() {
    return replicas.keySet().stream().mapToInt(this::liveWorkflows).sum();
  }

  /** In a shard that this node leads, at the last survey. */
  public int liveWorkflows(int shard) {
    LeaderShell term = term(shard);
    NodeStatus.Work work = term == null ? null : term.work();
    return work == null ? 0 : work.workflows();
  }

  /** In this node's replica of a shard, whether or not it leads. */
  public int storedLiveWorkflows(int shard) {
    return replicas.containsKey(shard) ? stores.shard(shard).liveCount() : 0;
  }

  /**
   * The store of a shard that this node has just proved to lead.
   *
   * @param count how many shards the asker takes there to be. If that is too few, it would miss
   *     what has left this one.
   */
  public CompletableFuture<ShardStore> proveLead(int shard, @Nullable Integer count) {
    LeaderShell term = termAmong(shard, count);
    return term == null ? failedFuture(LeaderShell.deposed()) : term.proveLead();
  }

  /** Like {@link #proveLead}, and the store holds all that its leader has decided so far. */
  public CompletableFuture<ShardStore> confirm(int shard, @Nullable Integer count) {
    LeaderShell term = termAmong(shard, count);
    return term == null ? failedFuture(LeaderShell.deposed()) : term.confirm();
  }

  /** Returns what was just read, unless a growth since the proof may have taken some of it away. */
  public static <T> T unlessGrown(T read, Store store, @Nullable Integer count) {
    if (!store.remit().servesAmong(count)) {
      throw LeaderShell.deposed();
    }
    return read;
  }

  /** Has a shard that this node leads commit an entry. */
  public void stir(int shard) {
    LeaderShell term = term(shard);
    StewardShell steward = steward(shard);
    if (term != null) {
      var _ = term.confirm();
    } else if (steward != null) {
      steward.stir();
    }
  }

  /** Of each group that this node leads. */
  public List<Headway> headway() {
    return stewards().map(StewardShell::headway).toList();
  }

  /** Reads from this node's replica, whether or not it leads, on a thread for long reads. */
  public <T> CompletableFuture<T> read(int shard, String namespace, Function<Store, T> reading) {
    return replicas.containsKey(shard)
        ? CompletableFuture.supplyAsync(
            () -> reading.apply(stores.shard(shard)), readers.forPieces(namespace))
        : failedFuture(LeaderShell.deposed());
  }

  /** Keeps messages about shared keys from a shard that this node leads. */
  public KeyMail.Pause pauseKeys(int shard) {
    LeaderShell term = term(shard);
    if (term == null) {
      throw LeaderShell.deposed();
    }
    return keyMail.pause(shard, term::confirm);
  }

  /** Creates {@code directory}, and fills it with a shard's state as it is now. It blocks. */
  public void checkpoint(int shard, Path directory) throws IOException {
    ShardReplica replica = replicas.get(shard);
    if (replica == null) {
      throw LeaderShell.deposed();
    }
    replica.checkpoint(directory);
  }

  public List<NodeStatus.Replica> status() {
    return new TreeMap<>(replicas).values().stream().map(ShardReplica::status).toList();
  }

  @Override
  public void reported(WorkerId worker, FromWorker message) {
    threads.cadence().heard(message);
    hearers(message).forEach(term -> term.post(new Event.Reported(worker, message)));
  }

  @Override
  public void reported(WorkerId worker, FromWorker message, String namespace, Runnable done) {
    List<LeaderShell> terms = hearers(message);
    var open = new AtomicInteger(terms.size() + 1);
    Runnable oneDone =
        () -> {
          if (open.decrementAndGet() == 0) {
            done.run();
          }
        };
    terms.forEach(term -> term.post(new Event.Reported(worker, message), namespace, oneDone));
    oneDone.run();
  }

  private List<LeaderShell> hearers(FromWorker message) {
    return withHeirs(message.shard(), seat -> seat.hears(message));
  }

  /** The leaders here, of a shard and of those that were split from it, that a report is for. */
  private List<LeaderShell> withHeirs(int shard, Predicate<ShardTerm> wanted) {
    var terms = new ArrayList<LeaderShell>(1);
    for (int each : splitShards.with(shard)) {
      LeaderShell term = term(each);
      if (term != null && wanted.test(term.seat)) {
        terms.add(term);
      }
    }
    return terms;
  }

  @Override
  public void digested(WorkerId worker, Uplink.Fingerprint fingerprint) {
    CallId call = fingerprint.original();
    withHeirs(call.shard(), seat -> seat.mayHold(call))
        .forEach(term -> term.post(new Event.Digested(worker, fingerprint)));
  }

  @Override
  public void joined(WorkerId worker) {
    workers().losses().joined(worker);
    terms().forEach(term -> term.post(new Event.WorkerJoined(worker)));
  }

  @Override
  public void lost(WorkerId worker) {
    workers().losses().lost(worker);
    terms().forEach(term -> term.post(new Event.WorkerLost(worker)));
  }

  @Override
  public @Nullable String clusterId() {
    Topology topology = node.metadata().topology();
    return topology == null ? null : topology.clusterId();
  }

  @Override
  public @Nullable String whyBarred(String namespace, Json tool) {
    return HostBar.ofOpenReads(namespace, tool, node.metadata().catalog());
  }

  @Override
  public CompletableFuture<Downlink.Clear> clear(WorkerId worker) {
    var clear = new ConcurrentLinkedQueue<Integer>();
    Topology topology = node.metadata().topology();
    if (topology == null) {
      return failedFuture(LeaderShell.deposed());
    }
    var checks = new ArrayList<CompletableFuture<Void>>();
    for (int shard : replicas.keySet()) {
      // After a round, every intent that named the worker before it began to drain is stored.
      checks.add(
          confirm(shard, topology.shards())
              .thenAccept(
                  store -> {
                    if (store.writes().stream().noneMatch(write -> isSentBy(write, worker))) {
                      clear.add(shard);
                    }
                  })
              .exceptionally(notLeading -> null));
    }
    return LinkedFutures.all(checks)
        .thenApply(_ -> new Downlink.Clear(List.copyOf(clear), topology.shards()));
  }

  @Override
  public void close() {
    side.close();
    threads.close();
    readers.close();
  }

  /** Call this before anything else on this node sees the copy. */
  public void expect(Metadata copy) {
    if (restoreGate.changesWith(copy)) {
      replicas.values().forEach(ShardReplica::startOver);
    }
  }

  RestoreGate restoreGate() {
    return restoreGate;
  }

  boolean canLead() {
    return node.metadata().get() != null && node.clock().isAgreed();
  }

  /** Says how many coordinators this node's config names. */
  public void expectCoordinators(int count) {
    named = count;
  }

  /**
   * While one disk's loss would take a group, and so the cluster, nothing may be decided or shown.
   */
  boolean hasEnoughCopies(Log log) {
    Topology topology = node.metadata().requireTopology();
    return topology.commitsSafely(
        Math.min(topology.fewestCopies(), log.status().members().size()), named);
  }

  /** Its group has been placed anew, and it is about to be deleted. */
  boolean isSuperseded(Log log) {
    Topology topology = node.metadata().topology();
    return topology != null && topology.hasSuperseded(log);
  }

  /** Only a leader's store can tell. */
  boolean lacksItsCopy(Log log, Store store) {
    Growth growth = node.metadata().growth();
    return growth != null && growth.hasLeftEmpty(log.group(), store.remit());
  }

  StewardShell newSteward(ShardReplica replica, Log log, long term, ShardStore store) {
    if (!node.metadata().requireTopology().isInUse(log.group()) || lacksItsCopy(log, store)) {
      node.mesh().claim(log.group(), term); // It does not serve yet, but its parent must find it.
    }
    return new StewardShell(
        replica, log, term, store, node, () -> Math.max(lagMillis, commitDelayMillis));
  }

  LeaderShell newTerm(Log log, ShardTerm seat, ShardStore store, LeaderCrashes crashes) {
    splitShards.add(seat);
    return new LeaderShell(
        seat,
        log,
        store,
        crashes,
        node,
        leaders::get,
        new TermTime(node.admission(), side, seat),
        definitions.open(),
        threads,
        readers);
  }

  /** An entry can tell of a new format before the metadata does, and this node may lead next. */
  void applying(int format) {
    node.format().reached(format);
  }

  void began(ShardTerm seat) {
    leaders.incrementAndGet();
    node.mesh().claim(seat.shard(), seat.term());
  }

  void ended(int shard) {
    leaders.decrementAndGet();
    disclaim(shard);
  }

  void disclaim(int shard) {
    node.mesh().disclaim(shard);
  }

  void closed(int shard, ShardReplica replica) {
    replicas.remove(shard, replica);
  }

  private CompletableFuture<StewardShell.Consigned> take(Consignment part) {
    Topology topology = node.metadata().topology();
    StewardShell steward =
        topology != null && topology.knowsTheChildOf(part.attempt(), part.child())
            ? steward(part.child())
            : null;
    return steward == null ? failedFuture(LeaderShell.deposed()) : steward.take(part);
  }

  private @Nullable StewardShell steward(int shard) {
    ShardReplica replica = replicas.get(shard);
    return replica == null ? null : replica.steward();
  }

  private Stream<StewardShell> stewards() {
    return replicas.values().stream().map(ShardReplica::steward).filter(Objects::nonNull);
  }

  private CompletableFuture<Reply> answer(Request request) {
    int shard = request.key().shard(node.metadata().requireTopology().shards());
    LeaderShell term = term(shard);
    if (term == null || !term.seat.owns(request.key())) {
      throw LeaderShell.deposed();
    }
    if (restsOnDefinitions(request) && !node.metadata().isCurrent()) {
      throw new UnavailableException("Its leader cannot be sure that it has the latest runbooks.");
    }
    // The steps that it inherits tell of shared writes too.
    if (request instanceof Request.Inherit && keyMail.isPaused(shard)) {
      throw new UnavailableException("Its shard is being backed up.");
    }
    return polls.ask(request, term::ask);
  }

  /** Whether a stale catalog could refuse it wrongly, or run it on an old definition. */
  static boolean restsOnDefinitions(Request request) {
    return switch (request) {
      case Request.Submit _, Request.Inherit _, Request.Prepare _, Request.Look _ -> true;
      default -> false;
    };
  }

  private void post(int shard, Event event) {
    LeaderShell term = term(shard);
    if (term != null) {
      term.post(event);
    }
  }

  /** A node that has not heard of the fourth format gives no count, and knows only the first. */
  private @Nullable LeaderShell termAmong(int shard, @Nullable Integer count) {
    LeaderShell term = term(shard);
    Integer own = term == null ? null : term.seat.grownCount();
    return own == null || own.equals(count) ? term : null;
  }

  private @Nullable LeaderShell term(int shard) {
    ShardReplica replica = replicas.get(shard);
    return replica == null ? null : replica.term();
  }

  private long[] sorted(ToLongFunction<LeaderShell> measure) {
    return terms().mapToLong(measure).sorted().toArray();
  }

  private static long rootMeanSquare(long[] all) {
    return Math.round(Math.sqrt(Arrays.stream(all).map(each -> each * each).average().orElse(0)));
  }

  private static long median(long[] all) {
    return all.length == 0 ? 0 : all[all.length / 2];
  }

  private Stream<LeaderShell> terms() {
    return replicas.values().stream().map(ShardReplica::term).filter(Objects::nonNull);
  }

  private static boolean isSentBy(Write write, WorkerId worker) {
    return write.state().senders().stream().anyMatch(attempt -> attempt.worker().equals(worker));
  }
}
