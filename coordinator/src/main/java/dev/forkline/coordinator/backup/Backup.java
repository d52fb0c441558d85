package dev.forkline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.clock.Jumps;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.ShardCount;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.core.codec.Codec;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** One backup: has every shard's leader make a checkpoint, and streams them all into a zip file. */
public final class Backup {
  static final long PATIENCE_MILLIS = 30_000;

  private record Cut(
      long at, List<Checkpoints.Taken> checkpoints, Metadata metadata, @Nullable Jumps jumps) {}

  private final String id = UUID.randomUUID().toString();
  private final Peers peers;
  private final ShardCount count;

  private Backup(Peers peers, ShardCount count) {
    this.count = count;
    this.peers = peers;
  }

  /** Blocks until all is written. It leaves {@code out} open, and unfinished after a failure. */
  public static void write(
      Peers peers, MetadataCopy metadata, String token, ClusterClock clock, OutputStream out)
      throws IOException {
    long lastTryAt = ClusterClock.monotonicMillis() + PATIENCE_MILLIS;
    while (true) {
      var backup = new Backup(peers, metadata.shardCount());
      try {
        Cut cut = backup.cut(metadata, clock, lastTryAt);
        if (cut != null) {
          // By bytes, since one file may take longer than leaders keep an unwanted checkpoint.
          var zip = new ZipOutputStream(new ProgressStream(out, () -> backup.tell(false)));
          backup.write(cut, metadata, token, zip);
          return;
        }
      } catch (CompletionException e) {
        throw new UnavailableException("The backup failed. " + UnavailableException.reason(e));
      } finally {
        backup.tell(true);
      }
    }
  }

  /**
   * Takes checkpoints that agree on shared keys. Every shard stops hearing of keys before any is
   * copied, so whatever one copy has heard, the copy of its sender has said. The metadata is copied
   * last, and must not lack a namespace whose workflows a checkpoint may have as open.
   *
   * @return null if it was spoilt, as by a change of leader, and there is time for another try
   */
  private @Nullable Cut cut(MetadataCopy copy, ClusterClock clock, long lastTryAt) {

    // The rehearsal waits for leaders and flushes their stores, so that the pause need not.
    List<Checkpoints.Taken> rehearsed = count.ask(PATIENCE_MILLIS, this::rehearse).join();
    // A restore doubts every alert from before this time, so one wrong wall clock must not set it.
    if (!clock.isAgreed()) {
      throw new UnavailableException("This node cannot date a backup. " + clock.whyNotAgreed());
    }
    long at = clock.now();
    Metadata before = requireNonNull(copy.get());
    List<Checkpoints.Taken> checkpoints;
    try {
      askAgain(rehearsed, Checkpoints.PAUSE, BackupPauses.UNUSED_MILLIS);
      checkpoints = askAgain(rehearsed, Checkpoints.TAKE, PATIENCE_MILLIS);
    } catch (CompletionException e) {
      if (ClusterClock.monotonicMillis() >= lastTryAt) {
        throw e;
      }
      return null;
    }
    if (!copy.isCurrent()) {
      throw new UnavailableException("This node cannot be sure that it has the latest catalog.");
    }
    Metadata after = requireNonNull(copy.get());
    if (after.topology().shards() != checkpoints.size()) {
      return null; // The cluster has just grown.
    }
    if (deletions(after) == deletions(before)) {
      return new Cut(at, checkpoints, after, clock.jumps());
    }
    if (ClusterClock.monotonicMillis() >= lastTryAt) {
      throw new UnavailableException("The backup failed. Namespaces were deleted during each try.");
    }
    return null;
  }

  /** It only rises, since a deleted name is kept for ever. */
  private static int deletions(Metadata metadata) {
    return metadata.catalog().removalsSoFar().deleted().size();
  }

  private CompletableFuture<List<Checkpoints.Taken>> rehearse(int shards, long millis) {
    return LinkedFutures.all(
        IntStream.range(0, shards)
            .mapToObj(shard -> new Checkpoints.Take(id, shard, shards))
            .map(take -> peers.askLeader(take.shard(), Checkpoints.REHEARSE, () -> take, 0, millis))
            .toList());
  }

  /** Asks the leaders that took these checkpoints, and waits for them all. */
  private <A> List<A> askAgain(
      List<Checkpoints.Taken> rehearsed, PeerQuestion<Checkpoints.Take, A> question, long millis) {
    var answers = new ArrayList<CompletableFuture<A>>();
    for (Checkpoints.Taken taken : rehearsed) {
      var take = new Checkpoints.Take(id, taken.shard(), rehearsed.size());
      answers.add(peers.ask(taken.coordinator(), question, take, millis));
    }
    return LinkedFutures.all(answers).join();
  }

  private void write(Cut cut, MetadataCopy copy, String token, ZipOutputStream zip)
      throws IOException {
    int files = cut.checkpoints().stream().mapToInt(taken -> taken.files().size()).sum();
    zip.putNextEntry(new ZipEntry(Manifest.ENTRY));
    Metadata whole = cut.metadata();
    Metadata listed = whole.withNamespaces(Map.of());
    zip.write(Codec.encode(Manifest.of(cut.at(), files + 1, token, listed, cut.jumps())));
    zip.closeEntry();
    zip.setLevel(Deflater.NO_COMPRESSION); // The stores' files are compressed already.
    zip.putNextEntry(new ZipEntry(Manifest.VOLUMES_ENTRY));
    whole.catalog().volumes().writeTo(new BufferedOutputStream(zip), copy.shelf());
    for (SendingOrder.Entry file : SendingOrder.of(cut.checkpoints())) {
      zip.putNextEntry(new ZipEntry("shard-" + file.checkpoint().shard() + "/" + file.name()));
      copy(file.checkpoint(), file.name(), file.size(), zip);
    }
    zip.finish();
  }

  private void copy(Checkpoints.Taken taken, String file, long size, OutputStream out)
      throws IOException {
    for (long offset = 0; offset < size; ) {
      var read = new Checkpoints.Read(taken.checkpoint(), file, offset);
      byte[] piece =
          peers.ask(taken.coordinator(), Checkpoints.READ, read, PATIENCE_MILLIS).join().bytes();
      if (piece.length == 0) {
        throw new IOException(file + " on " + taken.coordinator() + " has been cut short.");
      }
      out.write(piece);
      offset += piece.length;
    }
  }

  private void tell(boolean over) {
    var interest = new Checkpoints.Interest(id, over);
    peers.live().forEach(node -> peers.send(node, Checkpoints.INTEREST, interest));
  }
}
