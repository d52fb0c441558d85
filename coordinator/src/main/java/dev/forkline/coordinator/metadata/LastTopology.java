package dev.forkline.coordinator.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the last topology that this node has seen across its restarts, for a {@link Recall}. */
public final class LastTopology implements AutoCloseable {
  /** {@code era} and {@code version} are those of the first copy here that had it. */
  @Since(Formats.SIXTH)
  record Seen(long era, long version, Topology topology) {
    static Seen in(Metadata copy) {
      return new Seen(copy.eras().metadata(), copy.version(), copy.topology());
    }

    boolean follows(Seen other) {
      return topology.clusterId().equals(other.topology.clusterId())
          && (era == other.era ? version > other.version : era > other.era);
    }
  }

  @Since(Formats.SIXTH)
  record Asked() {}

  @Since(Formats.SIXTH)
  record Told(@Nullable Seen seen) {}

  static final PeerQuestion<Asked, Told> QUESTION =
      new PeerQuestion<>("last-topology", Asked.class, Told.class);

  private static final Logger LOG = LoggerFactory.getLogger(LastTopology.class);

  private final Path file;

  /** The leases and a growth's seal must not wait for this disk. */
  private final ExecutorService thread = Threads.pool("last-topology", 1);

  private volatile @Nullable Seen seen;
  private volatile @Nullable Seen saved;

  public LastTopology(Path file, Peers peers) {
    this.file = file;
    try {
      saved = ChecksummedFile.read(file, Seen.class);
    } catch (IOException e) {
      LOG.warn("The topology of the last run is not known: {}", e.getMessage());
    }
    seen = saved;
    peers.answer(QUESTION, _ -> completedFuture(new Told(seen)));
  }

  /** One thread calls it, with each new copy. */
  public void note(Metadata copy) {
    Seen before = seen;
    Seen now = Seen.in(copy);
    if (copy.format() < Formats.SIXTH || (before == null && now.topology().growth() == null)) {
      return;
    }
    if (before == null || before.era() != now.era() || !before.topology().equals(now.topology())) {
      seen = now;
    }
    thread.execute(this::save);
  }

  private void save() {
    Seen now = seen;
    try {
      if (now != null && !now.equals(saved)) {
        ChecksummedFile.write(file, now);
        saved = now;
      }
    } catch (IOException e) {
      LOG.warn("Could not save the topology: {}", e.getMessage());
    }
  }

  @Override
  public void close() {
    thread.close();
  }
}
