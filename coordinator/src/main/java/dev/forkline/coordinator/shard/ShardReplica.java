package dev.forkline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Slice;
import dev.forkline.core.shard.ShardTerm;
import dev.forkline.core.state.Batch;
import dev.forkline.core.state.Descent;
import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.store.ShardStore;
import dev.forkline.store.failure.CorruptStoreException;
import dev.forkline.store.failure.StoreFailedException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's replica: stores each committed batch, and has a {@link StewardShell} while it leads.
 * That gives it a {@link LeaderShell} while it serves.
 */
final class ShardReplica implements Machine {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);
  private static final long NOT_ELECTED = -1;

  private final Log log;
  private final ShardStore store;
  private final Shards shards;
  private final LeaderCrashes crashes = new LeaderCrashes();
  private final Object applying = new Object();
  private volatile long electedIn = NOT_ELECTED;
  private volatile @Nullable StewardShell steward;
  private volatile @Nullable LeaderShell term;

  ShardReplica(Log log, ShardStore store, Shards shards) {
    this.log = log;
    this.store = store;
    this.shards = shards;
    store.reportTo(new Refetch(log));
  }

  @Nullable LeaderShell term() {
    return term;
  }

  NodeStatus.Replica status() {
    LeaderShell current = term;
    long bytes;
    try {
      bytes = store.diskBytes();
    } catch (StoreFailedException closed) {
      bytes = 0;
    }
    String obstacle = shards.restoreGate().obstacle(log.group(), electedIn);
    if (obstacle == null && steward != null && shards.lacksItsCopy(log, store)) {
      obstacle = "a copy from the shard that it was split from. If none comes, restore a backup";
    }
    return new NodeStatus.Replica(
        log.status(),
        bytes,
        current == null ? null : current.work(),
        obstacle == null ? crashes.recent() : obstacle);
  }

  boolean isReady() {
    return log.status().ready();
  }

  /** A node that has just started may be elected before it has the catalog and the time. */
  boolean awaitsNode() {
    return electedIn != NOT_ELECTED && steward == null;
  }

  synchronized void leadIfElected() {
    if (awaitsNode()
        && shards.canLead()
        && shards.hasEnoughCopies(log)
        && shards.restoreGate().opensFor(log.group(), electedIn)) {
      StewardShell next = shards.newSteward(this, log, electedIn, store);
      steward = next;
      next.heed();
    }
  }

  /** Ends its leader at once, and has another begin from the store. */
  synchronized void startOver() {
    long led = electedIn;
    if (steward != null) {
      deposed();
      log.renewTerm(led);
    }
  }

  @Nullable StewardShell steward() {
    return shards.isSuperseded(log) ? null : steward;
  }

  synchronized void serve(long raftTerm, int count, @Nullable Descent descent) {
    if (raftTerm == electedIn && !shards.isSuperseded(log)) {
      var seat = new ShardTerm(log.group(), count, raftTerm, ClusterClock.MAX_SKEW_MILLIS, descent);
      LeaderShell next = shards.newTerm(log, seat, store, crashes);
      term = next;
      next.start();
      shards.began(seat);
    }
  }

  /** Returns the leader that it has ended, if there was one. */
  synchronized @Nullable LeaderShell stopServing(long raftTerm) {
    LeaderShell ended = raftTerm == electedIn ? term : null;
    if (ended != null) {
      term = null;
      shards.ended(log.group());
      ended.end();
    }
    return ended;
  }

  @Override
  public void restore(@Nullable Path snapshot) throws IOException {
    deposed();
    try {
      store.restore(snapshot);
    } catch (CorruptStoreException e) {
      throw new CorruptSnapshotException(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public void discard() throws IOException {
    store.discard();
  }

  @Override
  public void apply(long index, ByteBuffer logged) {
    if (logged.hasRemaining()) {
      Slice entry = Slice.remainingIn(logged);
      LeaderShell current = term;
      LeaderShell.InFlight own = current == null ? null : current.inFlight();
      boolean known = own != null && Slice.of(own.entry()).equals(entry);
      Batch batch = known ? requireNonNull(own).batch() : Codec.decode(entry, Batch.class);
      shards.applying(Codec.formatOf(entry));
      synchronized (applying) {
        store.apply(batch, Codec.formatOf(entry));
      }
      StewardShell leading = steward;
      if (leading != null) {
        leading.applied(batch);
      }
    }
  }

  @Override
  public void snapshot(Path directory) throws IOException {
    synchronized (applying) {
      store.snapshot(directory);
    }
  }

  /** A backup's copy, too, must fall between two batches. */
  void checkpoint(Path directory) throws IOException {
    synchronized (applying) {
      store.checkpoint(directory);
    }
  }

  @Override
  public void verify(Path file) throws IOException {
    store.verify(file);
  }

  @Override
  public synchronized void leading(long raftTerm) {
    electedIn = raftTerm;
    leadIfElected();
  }

  @Override
  public synchronized void deposed() {
    StewardShell ended = steward;
    if (ended != null) {
      ended.end();
      if (stopServing(electedIn) == null) {
        shards.disclaim(log.group());
      }
    }
    electedIn = NOT_ELECTED;
    steward = null;
  }

  @Override
  public void leaderChanged(@Nullable String leader) {}

  @Override
  public void close(boolean removed) {
    deposed();
    shards.closed(log.group(), this);
    store.close();
    if (removed) {
      try {
        store.delete();
      } catch (IOException e) {
        LOG.warn("Shard {} has left this node, but its files could not be deleted", log.group(), e);
      }
    }
  }
}
