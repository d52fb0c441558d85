package dev.forkline.coordinator;

import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.Lead;
import dev.forkline.coordinator.growing.GrowthReport;
import dev.forkline.coordinator.health.Ailment;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.metadata.BucketBackups;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.RollCall;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.PlacementPolicy;
import dev.forkline.coordinator.pools.Pools;
import dev.forkline.coordinator.shard.Observer;
import dev.forkline.coordinator.status.ClusterStatus;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.coordinator.workers.ReplyPacing;
import dev.forkline.core.guard.ToolStatistics;
import dev.forkline.core.protocol.Reply;
import dev.forkline.core.protocol.Request;
import dev.forkline.core.speculation.Speculator;
import dev.forkline.core.state.Act;
import dev.forkline.core.state.ValuePiece;
import dev.forkline.store.listing.ActQuery;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A running coordinator. Any one serves every request, whichever shards it holds.
 *
 * <p>No method blocks unless it says so. Futures complete on this node's own threads, so move real
 * work elsewhere. They fail with {@link UnavailableException}, which means "ask again".
 */
public interface Coordinator extends AutoCloseable {
  /** How long a request is worth trying, which covers a failover. */
  long PATIENCE_MILLIS = 5_000;

  /**
   * Makes a stopped coordinator one of a new cluster's first. It is done once on each of them, with
   * the same {@code founding}, and is no part of starting: so a wiped node can never found a second
   * cluster. Later coordinators need only start.
   *
   * @throws IOException also if the data directory has been used
   */
  static void found(NodeConfig config, Founding founding) throws IOException {
    try (var data = new DataDirectory(((NodeConfig.Coordinator) config.duties()).data())) {
      data.found(config.id(), founding);
    }
  }

  /**
   * Like {@link #found}, for a new cluster that starts with what a backup holds, and holds every
   * write until an operator releases it. It has the backup's shards and the config's replicas, and
   * must have a token of its own.
   *
   * @param now the same for every founder
   */
  static void restore(NodeConfig config, List<Contact> founders, BackupSource backup, long now)
      throws IOException {
    try (var data = new DataDirectory(((NodeConfig.Coordinator) config.duties()).data())) {
      data.restore(config, founders, backup, now);
    }
  }

  /**
   * Refuses a restore if the backup's cluster answers to the config's token at one of its
   * addresses. The backup knows only the token of its own day.
   */
  static void requireStopped(NodeConfig config, BackupSource backup, Duration patience)
      throws IOException {
    String old = backup.manifest().metadata().topology().clusterId();
    String running = RollCall.memberOf(old, config, patience);
    if (running != null) {
      throw new IOException(
          "Coordinator %s of the cluster that %s came from is running, with this config's token. Stop every node of that cluster, and give the new one a new token."
              .formatted(running, backup));
    }
  }

  /** Starts listening. Joining, catching up and leading follow in the background. */
  static Coordinator start(NodeConfig config, Observer observer) throws IOException {
    return new RunningCoordinator(CoordinatorWiring.start(config, observer));
  }

  String id();

  /** Founds a cluster, if every coordinator in this one's config answers and is empty. */
  CompletableFuture<InitResult> init();

  /** The cluster's steady clock, in epoch milliseconds. */
  long now();

  /** Turns that clock's times into times of day. */
  Lead lead();

  /** What most wall clocks say, in epoch milliseconds. */
  default long timeOfDay() {
    return lead().timeOfDay(now());
  }

  /**
   * Takes a request to its shard's leader. The reply is never {@link Reply.Elsewhere}. Cancel the
   * future when the client goes away.
   *
   * @param patienceMillis how long to try, beyond the wait of a {@link Request.Get}
   */
  CompletableFuture<Reply> ask(Request request, long patienceMillis);

  default CompletableFuture<Reply> ask(Request request) {
    return ask(request, PATIENCE_MILLIS);
  }

  /** A piece of a value for which a reply has held a stand-in. */
  CompletableFuture<byte[]> piece(ValuePiece piece);

  /** One page of workflows from all shards. It fails if any shard cannot answer. */
  CompletableFuture<List<Summary>> list(Span span);

  default CompletableFuture<List<Summary>> list(Query query) {
    return list(Span.of(query));
  }

  /**
   * One page of acts from all shards, from the sixth format. It fails if any shard cannot answer.
   */
  CompletableFuture<List<Act>> acts(ActQuery query);

  /** This node's copy of the catalog. */
  LocalCatalog catalog();

  /**
   * The cluster's format, by which a request is judged. Throws {@code UnavailableException} until
   * this node has heard it, since its own disk may be empty or old.
   */
  int format();

  /**
   * Whether the copy holds every change that has been answered. If not, a token or a name that it
   * lacks deserves 503, not 401 or 404.
   */
  boolean catalogIsCurrent();

  /** The ids of the coordinators, up or not, as far as this node knows. */
  Set<String> members();

  /** Completes once every node has the change, or knows that its copy is not current. */
  CompletableFuture<Verdict> change(Command command);

  /**
   * Refuses if the namespace has an open workflow.
   *
   * @param by who asks, with this token or grant
   * @param command a {@link Command#id}, which all tries of one request share
   */
  CompletableFuture<Verdict> deleteNamespace(
      String namespace, String by, Token credential, String command);

  /**
   * Null if every replica on this node has caught up and votes, and the node has taken on its share
   * of a busy cluster's work; else what it waits for.
   */
  @Nullable String whyNotReady();

  /** What keeps the cluster from this release's format, in words for an operator; or null. */
  @Nullable String whyNotUpgraded();

  /** Why this node gives its shards away, and clients are better off elsewhere; null if well. */
  @Nullable Ailment ailment();

  /** {@code shards} is how many the cluster has, or 0 until this node knows. */
  record OwnShards(int shards, List<Integer> leads) {}

  /** Those whose requests this node need not pass on. It never blocks. */
  OwnShards ownShards();

  /** Counts the time that requests wait in front of this node as part of its load. */
  void watchQueue(LongSupplier waitMillis);

  /** Counts a client of a namespace that gets a 429, and says when it should ask again. */
  default long retryAfterSeconds(String namespace) {
    return 1;
  }

  NodeStatus nodeStatus();

  /** Never fails: it leaves out what cannot be learned within a second or two. */
  CompletableFuture<ClusterStatus> status();

  /**
   * Starts moving a coordinator's replicas away, whether it is alive or dead. It can be stopped
   * once {@link #status} no longer lists it.
   *
   * @param command a {@link Command#id}. Nothing is done if it, or its refusal, has been noted.
   */
  CompletableFuture<Verdict> removeCoordinator(String id, String command);

  /** Undoes {@link #removeCoordinator}. A coordinator with a new id joins without this. */
  CompletableFuture<Verdict> readmitCoordinator(String id, String command);

  /** By this node's copy. Throws {@code UnavailableException} unless that is current. */
  PlacementPolicy placement();

  /** Sets the parts of that policy which are not null. The moves follow by themselves. */
  CompletableFuture<Verdict> place(
      @Nullable List<String> leadIn, @Nullable Integer replicas, String command);

  /** Whether each region may be lost, by the coordinators that this one hears. */
  Map<String, Boolean> survivesLossOf();

  /** Starts multiplying the shards. Nothing is done if there are, or soon will be, so many. */
  CompletableFuture<Verdict> grow(int shards, String command);

  /** Calls off the growth that is under way, if there is one. */
  CompletableFuture<Verdict> cancelGrowth();

  /** The latest growth, if any. It never fails. */
  CompletableFuture<Optional<GrowthReport>> growth();

  /**
   * The operator's word that the replicas which do not answer hold nothing that the others lack.
   * Each group that is waiting for them after a restart goes on without them.
   *
   * @param disksAreIntact the operator's word that no running node's disk is an old copy
   * @return what became of each such group, in words
   */
  CompletableFuture<Map<Integer, String>> resumeRecovery(boolean disksAreIntact);

  /**
   * Writes a backup of the whole running cluster, as one zip file. It blocks, and throws {@link
   * UnavailableException} if a node that it needs goes away. It leaves {@code out} open.
   */
  void backup(OutputStream out) throws IOException;

  /** By this node's copy. Null until backups to a bucket have been turned on or off. */
  @Nullable BucketBackups backups();

  /** Has the cluster back itself up to a bucket, or with null no longer. */
  CompletableFuture<Verdict> scheduleBackups(@Nullable BackupSchedule schedule, String command);

  /** This node's planner, for its statistics. */
  Speculator speculator();

  /** This node's calls to each tool, and what holds them back. */
  List<ToolStatistics> toolStatistics();

  /** How much this node asks of its workers, and who waits for that. */
  ReplyPacing intake();

  /** Lets pools' workers in, and knows where all of them are linked. */
  Pools pools();

  /** For other packages' messages between coordinators. */
  Peers peers();

  /**
   * The first half of stopping: reports not ready, and gives its leaderships away, blocking for a
   * few seconds at most. Requests are still served, so the API can finish those that it has.
   */
  void handOff();

  /** Hands off, then stops. It blocks. */
  @Override
  void close();
}
