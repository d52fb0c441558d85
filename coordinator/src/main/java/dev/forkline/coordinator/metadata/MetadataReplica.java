package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.catalog.VolumeStore;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.coordinator.peers.Mesh;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.Halt;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Slice;
import dev.forkline.replication.CorruptSnapshotException;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's replica of the metadata group, if it is a member. */
public final class MetadataReplica implements AutoCloseable {
  static final PeerQuestion<Proposal, Verdict> PROPOSE =
      new PeerQuestion<>("propose", Proposal.class, Verdict.class);

  private static final long MIN_REPLAY_BYTES = 2 << 20;

  /** Longer than a machine takes to reboot. */
  private static final long REPLACE_AFTER_MILLIS = 5 * 60_000;

  private final Mesh mesh;
  private final VolumeStore shelf;
  private final Seeds seeds;
  private final ClusterClock clock;
  private final long replaceAfterMillis;
  private final ExecutorService thread;
  private volatile @Nullable Metadata state;
  private volatile @Nullable MetadataLeader leader;

  /** {@code replaceAfterMillis} is 0 for the default. */
  public MetadataReplica(
      Mesh mesh, VolumeStore shelf, Seeds seeds, ClusterClock clock, long replaceAfterMillis) {
    this.clock = clock;
    this.replaceAfterMillis = replaceAfterMillis > 0 ? replaceAfterMillis : REPLACE_AFTER_MILLIS;
    this.mesh = mesh;
    this.shelf = shelf;
    this.seeds = seeds;
    thread = Threads.pool("metadata", 1);
    VolumeFetch.serve(mesh, shelf, thread);
    mesh.answer(PROPOSE, proposal -> askLeader((lead, answer) -> lead.propose(proposal, answer)));
    mesh.answer(Sync.QUESTION, sync -> askLeader((lead, answer) -> lead.sync(sync, answer)));
  }

  /** Null unless this node is a member. */
  public @Nullable CatalogState catalog() {
    Metadata now = state;
    return now == null ? null : now.catalog();
  }

  public void schedule(Pulse pulse) {
    pulse.every(Sync.RENEW_MILLIS, () -> withLeader(MetadataLeader::tend));
  }

  public Machine machine(Log log) {
    return new Applier(log);
  }

  @Override
  public void close() {
    thread.close();
  }

  private <A> CompletableFuture<A> askLeader(BiConsumer<MetadataLeader, CompletableFuture<A>> ask) {
    var answer = new CompletableFuture<A>();
    if (!withLeader(lead -> ask.accept(lead, answer))) {
      answer.completeExceptionally(new UnavailableException("Its leader has just changed."));
    }
    return answer;
  }

  private boolean withLeader(Consumer<MetadataLeader> action) {
    MetadataLeader current = leader;
    if (current != null) {
      run(() -> action.accept(current));
    }
    return current != null;
  }

  private void run(Runnable task) {
    thread.execute(Halt.onFailure("the metadata leader", task));
  }

  private final class Applier implements Machine {
    private final Log log;

    Applier(Log log) {
      this.log = log;
    }

    @Override
    public void restore(@Nullable Path snapshot) throws IOException {
      try {
        state = snapshot == null ? null : MetadataSnapshot.read(snapshot, shelf);
      } catch (ChecksummedFile.DamagedException e) {
        throw new CorruptSnapshotException("The metadata's snapshot is damaged", e);
      }
    }

    @Override
    public void apply(long index, ByteBuffer entry) {
      if (entry.hasRemaining()) {
        state = Metadata.apply(state, Codec.decode(Slice.remainingIn(entry), Update.class));
      }
    }

    @Override
    public void snapshot(Path directory) throws IOException {
      MetadataSnapshot.write(directory, state, shelf);
    }

    /** A start then takes about as long to apply the log as to read the snapshot. */
    @Override
    public long maxReplayBytes() {
      CatalogState catalog = catalog();
      return Math.max(MIN_REPLAY_BYTES, catalog == null ? 0 : catalog.volumes().bytes() / 64);
    }

    @Override
    public void leading(long term) {
      leader =
          new MetadataLeader(
              log,
              term,
              () -> state,
              shelf,
              seeds,
              new Absences(replaceAfterMillis),
              clock,
              MetadataReplica.this::run);
      withLeader(MetadataLeader::tend);
      mesh.claim(Topology.METADATA, term);
    }

    @Override
    public void deposed() {
      mesh.disclaim(Topology.METADATA);
      withLeader(MetadataLeader::stop);
      leader = null;
    }

    @Override
    public void leaderChanged(@Nullable String id) {}

    @Override
    public void close(boolean removed) {
      deposed();
    }
  }
}
