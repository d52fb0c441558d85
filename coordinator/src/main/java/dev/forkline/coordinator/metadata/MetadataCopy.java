package dev.forkline.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.catalog.LocalCatalog;
import dev.forkline.coordinator.catalog.NewerChanges;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.catalog.Volumes;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.growth.Growth;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of the metadata, which it has whether or not it is in the metadata group. The
 * copy stays usable through any trouble of that group; only its lease runs out.
 */
public final class MetadataCopy implements AutoCloseable {
  private static final long SYNC_PATIENCE_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCopy.class);

  private final Peers peers;
  private final VolumeStore shelf;
  private volatile @Nullable Metadata founding;
  private final Consumer<Metadata> onChange;
  private final LocalCatalog catalog;
  private final ExecutorService thread = Threads.pool("metadata-copy", 1);
  private final ShardCount shardCount = new ShardCount(this);
  private volatile Runnable onGrowth = () -> {};
  private volatile @Nullable Metadata copy;
  private volatile long leaseUntil = ClusterClock.monotonicMillis();

  /** {@code onChange} sees each copy before anything else on this node does. */
  public MetadataCopy(
      Peers peers,
      VolumeStore shelf,
      @Nullable Metadata founding,
      IntSupplier format,
      Consumer<Metadata> onChange) {
    this.peers = peers;
    this.shelf = shelf;
    this.founding = founding;
    this.onChange = onChange;
    catalog = new LocalCatalog(format, this::isCurrent);
  }

  public void start() {
    thread.execute(this::sync);
  }

  /** This node has founded a cluster since its start, and the leader needs this first state. */
  public void founded(Metadata first) {
    founding = first;
  }

  /** Null until the metadata group has answered since this node started. */
  public @Nullable Metadata get() {
    return copy;
  }

  public @Nullable Topology topology() {
    Metadata now = copy;
    return now == null ? null : now.topology();
  }

  public Topology requireTopology() {
    Topology topology = topology();
    if (topology == null) {
      throw new UnavailableException("This node has not heard from the metadata group yet.");
    }
    return topology;
  }

  /** The latest, whether or not it has ended. */
  public @Nullable Growth growth() {
    Topology topology = topology();
    return topology == null ? null : topology.growth();
  }

  /** Sets what runs once this copy has each next stage of a growth. It must not block. */
  public void watchGrowth(Runnable listener) {
    onGrowth = listener;
  }

  /** Calls off the growth that this copy has, unless that has ended. */
  public CompletableFuture<Verdict> abandonGrowth(String why) {
    Growth growth = growth();
    return growth == null
        ? CompletableFuture.completedFuture(new Verdict.Accepted(catalog.state().revision(), false))
        : propose(new Proposal.AbandonGrowth(growth.firstAttempt(), why));
  }

  public ShardCount shardCount() {
    return shardCount;
  }

  public LocalCatalog catalog() {
    return catalog;
  }

  public VolumeStore shelf() {
    return shelf;
  }

  /** Whether the copy holds every change that has been answered. */
  public boolean isCurrent() {
    return ClusterClock.monotonicMillis() < leaseUntil;
  }

  /** Completes once every node has the change, or knows that its copy is not current. */
  public CompletableFuture<Verdict> propose(Proposal proposal) {
    if (proposal instanceof Proposal.Edit(var command)) {
      Optional<Verdict> early = NewerChanges.refusal(command, catalog.format());
      if (early.isPresent()) {
        return CompletableFuture.completedFuture(early.get());
      }
    }
    return Proposer.propose(peers, proposal);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void sync() {
    long sentAt = ClusterClock.monotonicMillis();
    Metadata held = copy;
    Supplier<Sync> question =
        () ->
            held == null
                ? new Sync(peers.self(), 0, founding, null)
                : new Sync(peers.self(), held.version(), null, held.lineage());
    peers
        .askLeader(Topology.METADATA, Sync.QUESTION, question, 0, SYNC_PATIENCE_MILLIS)
        .thenAcceptAsync(answer -> take(answer, sentAt), thread)
        .whenCompleteAsync(
            (_, failure) -> {
              if (failure != null) {
                LOG.warn(
                    "This node takes no new workflows and releases no writes. {} Run `forkline status` to see why.",
                    UnavailableException.reason(failure));
              }
              sync();
            },
            thread);
  }

  private void take(Sync.Answer answer, long sentAt) {
    Metadata next = copy;
    for (Update update : answer.updates()) {
      next = Metadata.apply(next, update);
    }
    if (answer.outline() != null) {
      Volumes volumes = VolumeFetch.volumesOf(answer.outline(), peers, shelf);
      next = requireNonNull(next).withNamespaces(volumes);
    }
    if (next != null && !answer.updates().isEmpty()) {
      onChange.accept(next);
      catalog.setFresh(next.fresh() != null);
      catalog.update(next.catalog());
      Growth before = growth();
      copy = next;
      if (!Objects.equals(before, growth())) {
        LOG.info("The shards' growth is now {}", growth());
        onGrowth.run();
        shardCount.changed();
      }
    }
    leaseUntil = Math.max(leaseUntil, sentAt + answer.leaseMillis());
  }
}
