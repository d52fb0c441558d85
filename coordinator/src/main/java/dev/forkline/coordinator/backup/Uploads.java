package dev.forkline.coordinator.backup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.RateLimiter;
import dev.forkline.coordinator.bucket.BackupIndex.GroupCopy;
import dev.forkline.coordinator.bucket.BucketAddress;
import dev.forkline.coordinator.bucket.Chunk;
import dev.forkline.coordinator.bucket.GroupUpload;
import dev.forkline.coordinator.bucket.Repository;
import dev.forkline.coordinator.bucket.S3Bucket;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.store.history.StoreSnapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A shard leader's part in a backup to a bucket: it uploads its own checkpoint. */
public final class Uploads implements AutoCloseable {
  /** Where the shards of one try go. */
  record Target(String request, BackupSchedule schedule, String cluster, long number) {}

  /** Starts an upload, or asks how it stands. */
  @Since(Formats.SIXTH)
  record Upload(Target target, String checkpoint, @Nullable Chunk base) {}

  /** {@code copy} is null while it goes on. */
  @Since(Formats.SIXTH)
  record Uploaded(@Nullable GroupCopy copy) {}

  static final PeerQuestion<Upload, Uploaded> UPLOAD =
      new PeerQuestion<>("upload", Upload.class, Uploaded.class);

  private static final long ANSWER_MILLIS = 1_000;
  private static final long OUTCOME_KEPT_MILLIS = 2 * Cut.PATIENCE_MILLIS;

  /** Each holds one chunk on the heap. */
  private static final int THREADS = 4;

  /** Of new files, for the whole node. That takes about a fifth of a core. */
  private static final int KIB_A_SECOND = 64 << 10;

  private record Client(Target target, Repository repository) {}

  private final String self;
  private final Checkpoints checkpoints;
  private final ScheduledExecutorService threads = Threads.pool("upload", THREADS);
  private final RateLimiter pace = RateLimiter.create(KIB_A_SECOND);
  private final Map<String, CompletableFuture<Uploaded>> byCheckpoint = new ConcurrentHashMap<>();
  private @Nullable Client latest;

  /** The uploads of any earlier try give way to it. */
  private volatile @Nullable Target wanted;

  public Uploads(Peers peers, Checkpoints checkpoints) {
    this.checkpoints = checkpoints;
    self = peers.self();
    peers.answer(
        UPLOAD,
        upload ->
            byCheckpoint
                .computeIfAbsent(upload.checkpoint(), _ -> start(upload))
                .copy()
                .completeOnTimeout(new Uploaded(null), ANSWER_MILLIS, MILLISECONDS));
  }

  /** It waits for no bucket. An interrupt could pass for a file's damage, so there is none. */
  @Override
  public void close() {
    wanted = null;
    threads.shutdown();
  }

  private CompletableFuture<Uploaded> start(Upload upload) {
    wanted = upload.target();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new Uploaded(run(upload));
          } catch (IOException e) {
            throw new UnavailableException("On %s: %s".formatted(self, e.getMessage()));
          } finally {
            checkpoints.release(upload.checkpoint());
            threads.schedule(
                () -> byCheckpoint.remove(upload.checkpoint()), OUTCOME_KEPT_MILLIS, MILLISECONDS);
          }
        },
        threads);
  }

  private GroupCopy run(Upload upload) throws IOException {
    int shard = checkpoints.find(upload.checkpoint()).shard();
    var source = new ShardFiles(checkpoints.directoryOf(upload.checkpoint()), shard);
    Target target = upload.target();
    try {
      return GroupUpload.of(source, repositoryOf(target), shard, target.number(), upload.base());
    } catch (IOException e) {
      checkpoints.find(upload.checkpoint()); // If it has gone, that is the cause.
      throw e;
    }
  }

  /** Each try finds the credentials anew, so that changed ones count. */
  private synchronized Repository repositoryOf(Target target) throws IOException {
    if (latest == null || !latest.target().equals(target)) {
      latest =
          new Client(
              target, open(target.schedule(), target.cluster(), () -> target.equals(wanted)));
    }
    return latest.repository();
  }

  static Repository open(BackupSchedule schedule, String cluster, BooleanSupplier isWanted)
      throws IOException {
    var bucket = new S3Bucket(BucketAddress.parse(schedule.to()), schedule.endpoint(), isWanted);
    return new Repository(bucket, cluster);
  }

  private final class ShardFiles implements GroupUpload.Source {
    private final Path directory;
    private final int shard;

    ShardFiles(Path directory, int shard) {
      this.directory = directory;
      this.shard = shard;
    }

    @Override
    public Path directory() {
      return directory;
    }

    @Override
    public String coordinator() {
      return self;
    }

    @Override
    public Map<String, List<String>> series() throws IOException {
      return StoreSnapshots.series(directory);
    }

    @Override
    public void admit(Path file) throws IOException {
      pace.acquire(1 + (int) (Files.size(file) >> 10));
      checkpoints.verify(shard, file);
    }
  }
}
