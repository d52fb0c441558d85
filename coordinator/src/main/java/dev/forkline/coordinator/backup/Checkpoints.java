package dev.forkline.coordinator.backup;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.process.FileTrees;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.store.Stores;
import dev.forkline.store.failure.CorruptStoreException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard leader's part in a backup: it makes a checkpoint, and hands it out in pieces. */
public final class Checkpoints implements AutoCloseable {
  record Take(String backup, int shard, @Since(Formats.FOURTH) @Nullable Integer shards) {}

  record Taken(String coordinator, int shard, String checkpoint, Map<String, Long> files) {}

  record Read(String checkpoint, String file, long offset) {}

  record Piece(byte[] bytes) {}

  /** Says that a backup is still being read, or that it is over. */
  record Interest(String backup, boolean over) {}

  static final PeerQuestion<Take, Taken> REHEARSE =
      new PeerQuestion<>("rehearse", Take.class, Taken.class);
  static final PeerQuestion<Take, Take> PAUSE = new PeerQuestion<>("pause", Take.class, Take.class);
  static final PeerQuestion<Take, Taken> TAKE =
      new PeerQuestion<>("checkpoint", Take.class, Taken.class);
  static final PeerQuestion<Read, Piece> READ =
      new PeerQuestion<>("piece", Read.class, Piece.class);
  static final PeerTopic<Interest> INTEREST = new PeerTopic<>("backup", Interest.class);

  private static final Logger LOG = LoggerFactory.getLogger(Checkpoints.class);
  private static final int PIECE_BYTES = 1 << 20;

  /** A checkpoint keeps expired files on the disk, so one whose reader has gone must not stay. */
  private static final long ABANDONED_MILLIS = 600_000;

  private record Held(String backup, Taken taken) {}

  private final String self;
  private final Shards shards;
  private final Stores stores;
  private final Path directory;
  private final ScheduledExecutorService thread = Threads.pool("backup", 1);
  private final Map<String, Held> held = new ConcurrentHashMap<>();
  private final Map<String, Long> wantedAt = new HashMap<>();

  public Checkpoints(Peers peers, Shards shards, Stores stores, Path directory) throws IOException {
    this.stores = stores;
    this.self = peers.self();
    this.shards = shards;
    this.directory = directory;
    FileTrees.delete(directory);
    var pauses = new BackupPauses(shards);
    peers.answer(REHEARSE, take -> confirmAndTake(take).thenApplyAsync(this::drop, thread));
    peers.answer(
        PAUSE,
        take -> {
          pauses.begin(take);
          return CompletableFuture.completedFuture(take);
        });
    peers.answer(TAKE, take -> pauses.during(take, () -> confirmAndTake(take)));
    peers.answer(READ, read -> CompletableFuture.supplyAsync(() -> read(read), thread));
    peers.listen(
        INTEREST,
        (_, interest) -> {
          if (interest.over()) {
            pauses.giveUp(interest.backup());
          }
          thread.execute(() -> note(interest));
        });
    thread.scheduleWithFixedDelay(this::sweep, 1, 1, TimeUnit.MINUTES);
    thread.scheduleWithFixedDelay(this::giveWay, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.close();
  }

  private CompletableFuture<Taken> confirmAndTake(Take take) {
    return shards.confirm(take.shard(), take.shards()).thenApplyAsync(_ -> take(take), thread);
  }

  private Taken take(Take take) {
    String name = UUID.randomUUID().toString();
    var sizes = new TreeMap<String, Long>();
    var taken = new Taken(self, take.shard(), name, sizes);
    held.put(name, new Held(take.backup(), taken));
    wantedAt.put(take.backup(), ClusterClock.monotonicMillis());
    try {
      Path checkpoint = Files.createDirectories(directory).resolve(name);
      shards.checkpoint(take.shard(), checkpoint);
      try (Stream<Path> files = Files.list(checkpoint)) {
        for (Path file : files.toList()) {
          sizes.put(String.valueOf(file.getFileName()), Files.size(file));
        }
      }
      return taken;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Piece read(Read read) {
    Taken taken = find(read.checkpoint());
    if (!taken.files().containsKey(read.file())) {
      throw new UnavailableException("A checkpoint on " + self + " has no " + read.file() + ".");
    }
    Path file = directoryOf(read.checkpoint()).resolve(read.file());
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(read.offset());
      byte[] bytes = in.readNBytes(PIECE_BYTES);
      if (read.offset() + bytes.length == Files.size(file)) {
        verify(taken.shard(), file);
        Files.delete(file);
      }
      return new Piece(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws {@link UnavailableException} if it has gone. */
  Taken find(String checkpoint) {
    Held found = held.get(checkpoint);
    if (found == null) {
      throw new UnavailableException(
          "Coordinator "
              + self
              + " no longer has its checkpoint. It has restarted, or needed the room.");
    }
    return found.taken();
  }

  Path directoryOf(String checkpoint) {
    return directory.resolve(checkpoint);
  }

  /** A backup's own checksums would only vouch for any damage. */
  void verify(int shard, Path file) throws IOException {
    try {
      stores.shard(shard).verifyAndReport(file);
    } catch (CorruptStoreException e) {
      throw new UnavailableException(
          "Shard %d is damaged on %s: %s. Try again once another replica leads it."
              .formatted(shard, self, e.getMessage()));
    }
  }

  /** Drops a checkpoint before its backup is over. */
  void release(String checkpoint) {
    thread.execute(
        () -> {
          Held found = held.get(checkpoint);
          if (found != null) {
            drop(found.taken());
          }
        });
  }

  private void note(Interest interest) {
    if (interest.over()) {
      wantedAt.remove(interest.backup());
      sweep();
    } else {
      wantedAt.replace(interest.backup(), ClusterClock.monotonicMillis());
    }
  }

  private void sweep() {
    wantedAt.values().removeIf(at -> ClusterClock.monotonicMillis() - at > ABANDONED_MILLIS);
    for (Held checkpoint : List.copyOf(held.values())) {
      if (!wantedAt.containsKey(checkpoint.backup())) {
        drop(checkpoint.taken());
      }
    }
  }

  private void giveWay() {
    try {
      if (!held.isEmpty() && PinnedRoom.isNeeded(directory, directory.toFile().getUsableSpace())) {
        LOG.warn("A backup is given up. It is read too slowly, and would fill this disk.");
        wantedAt.clear();
        sweep();
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Could not count the room that backups take", e);
    }
  }

  private Taken drop(Taken taken) {
    try {
      FileTrees.delete(directory.resolve(taken.checkpoint()));
      held.remove(taken.checkpoint());
    } catch (IOException e) {
      LOG.warn("Could not delete a backup's checkpoint, and will try again", e);
    }
    return taken;
  }
}
