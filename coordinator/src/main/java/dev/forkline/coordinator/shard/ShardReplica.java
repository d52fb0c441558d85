package dev.forkline.coordinator.shard;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.status.NodeStatus;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.state.Batch;
import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.store.CorruptStoreException;
import dev.forkline.store.ShardStore;
import dev.forkline.store.StoreFailedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One shard's replica: stores each committed batch, and has a {@link LeaderShell} while it leads.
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
    return new NodeStatus.Replica(
        log.status(), bytes, current == null ? null : current.work(), crashes.recent());
  }

  boolean isReady() {
    return log.status().ready();
  }

  /** A node that has just started may be elected before it has the catalog and the time. */
  boolean awaitsNode() {
    return electedIn != NOT_ELECTED && term == null;
  }

  synchronized void leadIfElected() {
    if (awaitsNode() && shards.canLead()) {
      LeaderShell next = shards.newTerm(log, electedIn, store, crashes);
      term = next;
      next.start();
      shards.began(log.group(), electedIn);
    }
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
  public void apply(long index, byte[] entry) {
    if (entry.length > 0) {
      LeaderShell current = term;
      LeaderShell.InFlight own = current == null ? null : current.inFlight();
      boolean known = own != null && Arrays.equals(own.entry(), entry);
      Batch batch = known ? requireNonNull(own).batch() : Codec.decode(entry, Batch.class);
      shards.applying(entry);
      synchronized (applying) {
        store.apply(batch);
      }
    }
  }

  @Override
  public void snapshot(Path directory) throws IOException {
    synchronized (applying) { // A backup's checkpoint, too, must fall between two batches.
      store.snapshot(directory);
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
    electedIn = NOT_ELECTED;
    LeaderShell ended = term;
    term = null;
    if (ended != null) {
      shards.ended(log.group());
      ended.end();
    }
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
