package dev.forkline.coordinator.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.coordinator.workers.WorkerPool;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.shard.Effect;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.ShardTerm;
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
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's replicas of shards. It takes each message to the leader that it is for. */
public final class Shards implements WorkerPool.Listener, AutoCloseable {
  public static final PeerQuestion<Request, Reply> REQUEST =
      new PeerQuestion<>("request", Request.class, Reply.class);

  static final PeerTopic<Effect.Tell> KEYS = new PeerTopic<>("keys", Effect.Tell.class);

  private final Stores stores;
  private final NodeServices node;
  private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final KeyMail keyMail =
      new KeyMail(tell -> post(tell.shard(), new Event.Told(tell.message())));
  private final AtomicInteger leaders = new AtomicInteger();
  private final ScheduledExecutorService threads =
      Threads.pool("shards", Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8));
  private final SideThreads side;
  private final StoreReaders readers = new StoreReaders();
  private final OlderKeysAtHand olderKeys =
      new OlderKeysAtHand(this::caughtUp, readers.forPieces(""));
  private final LongPolls polls = new LongPolls(Runtime.getRuntime().maxMemory());
  private final LargeDefinitions definitions =
      new LargeDefinitions(Runtime.getRuntime().maxMemory());
  private volatile long lagMillis;
  private volatile long commitDelayMillis;
  private volatile long tailDelayMillis;

  /** The services are made from the pool of workers, which reports to these shards. */
  public Shards(
      Stores stores,
      Peers peers,
      ClusterTokens tokens,
      Function<WorkerPool, NodeServices> services) {
    this.stores = stores;
    node = services.apply(new WorkerPool(this, peers, tokens));
    side =
        new SideThreads(
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2), node.admission()::used);
    node.metadata().catalog().seeingNoOlderKeysIf(this::seesNoOlderKeys);
    node.mesh().answer(REQUEST, this::answer);
    node.mesh().listen(KEYS, (_, tell) -> keyMail.deliver(tell));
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

  /** The store of a shard that this node has just proved to lead. */
  public CompletableFuture<ShardStore> proveLead(int shard) {
    LeaderShell term = term(shard);
    return term == null ? failedFuture(LeaderShell.deposed()) : term.proveLead();
  }

  /** Like {@link #proveLead}, and the store holds all that its leader has decided so far. */
  public CompletableFuture<ShardStore> confirm(int shard) {
    LeaderShell term = term(shard);
    return term == null ? failedFuture(LeaderShell.deposed()) : term.confirm();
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
    replica.snapshot(directory);
  }

  public List<NodeStatus.Replica> status() {
    return new TreeMap<>(replicas).values().stream().map(ShardReplica::status).toList();
  }

  @Override
  public void reported(WorkerId worker, FromWorker message) {
    post(message.shard(), new Event.Reported(worker, message));
  }

  @Override
  public void reported(WorkerId worker, FromWorker message, String namespace, Runnable done) {
    LeaderShell term = term(message.shard());
    if (term == null) {
      done.run();
    } else {
      term.post(new Event.Reported(worker, message), namespace, done);
    }
  }

  @Override
  public void digested(WorkerId worker, Uplink.Fingerprint fingerprint) {
    post(fingerprint.original().shard(), new Event.Digested(worker, fingerprint));
  }

  @Override
  public void joined(WorkerId worker) {
    terms().forEach(term -> term.post(new Event.WorkerJoined(worker)));
  }

  @Override
  public void lost(WorkerId worker) {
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
          confirm(shard)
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

  boolean canLead() {
    return node.metadata().get() != null && node.clock().isAgreed();
  }

  LeaderShell newTerm(Log log, long term, ShardStore store, LeaderCrashes crashes) {
    var seat =
        new ShardTerm(
            log.group(),
            node.metadata().requireTopology().shards(),
            term,
            ClusterClock.MAX_SKEW_MILLIS);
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
  void applying(byte[] entry) {
    node.format().reached(Codec.formatOf(entry));
  }

  void began(int shard, long term) {
    leaders.incrementAndGet();
    node.mesh().claim(shard, term);
  }

  void ended(int shard) {
    leaders.decrementAndGet();
    node.mesh().disclaim(shard);
  }

  void closed(int shard, ShardReplica replica) {
    replicas.remove(shard, replica);
  }

  private CompletableFuture<Reply> answer(Request request) {
    int shard = request.key().shard(node.metadata().requireTopology().shards());
    LeaderShell term = term(shard);
    if (term == null) {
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

  private boolean seesNoOlderKeys(String namespace, String tool) {
    long endedBy = node.clock().now() - ClusterClock.MAX_SKEW_MILLIS;
    int count = node.metadata().requireTopology().shards();
    return olderKeys.haveEndedBy(endedBy, namespace, tool, count);
  }

  private @Nullable Store caughtUp(int shard) {
    ShardReplica replica = replicas.get(shard);
    return replica != null && replica.isReady() ? stores.shard(shard) : null;
  }

  private void post(int shard, Event event) {
    LeaderShell term = term(shard);
    if (term != null) {
      term.post(event);
    }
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
