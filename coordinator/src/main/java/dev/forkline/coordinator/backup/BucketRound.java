package dev.forkline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import dev.forkline.coordinator.bucket.BackupIndex;
import dev.forkline.coordinator.bucket.BackupIndex.GroupCopy;
import dev.forkline.coordinator.bucket.Chunk;
import dev.forkline.coordinator.bucket.Cleaner;
import dev.forkline.coordinator.bucket.GroupUpload;
import dev.forkline.coordinator.bucket.NextBackup;
import dev.forkline.coordinator.bucket.Repository;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.BackupSchedule;
import dev.forkline.coordinator.metadata.BucketBackups;
import dev.forkline.coordinator.metadata.BucketBackups.LastBackup;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.MetadataSnapshot;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.FileTrees;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One try at a backup to a bucket, and the cleaning after it. Any number may run at once. */
final class BucketRound {
  /** What a round needs of its node. {@code scratch} is emptied at each start. */
  record Node(Peers peers, MetadataCopy metadata, ClusterClock clock, String token, Path scratch) {}

  private final Node node;
  private final BackupSchedule schedule;
  private final BooleanSupplier isLeading;

  /** As it was at the start, or since this round's backup was accepted. */
  private volatile BucketBackups standing;

  BucketRound(Node node, BucketBackups standing, BooleanSupplier isLeading) {
    this.node = node;
    this.standing = standing;
    this.isLeading = isLeading;
    schedule = requireNonNull(standing.schedule());
  }

  BucketBackups standing() {
    return standing;
  }

  /** False once this node leads no more, the schedule has changed, or a rival has been accepted. */
  boolean isWanted() {
    Metadata copy = node.metadata.get();
    BucketBackups now = copy == null ? null : copy.backups();
    return isLeading.getAsBoolean() && now != null && now.isAs(standing);
  }

  /** Blocks. It soon ends once it is no longer wanted. */
  void run(Cleaner cleaner) throws IOException {
    Repository repository =
        Uploads.open(schedule, node.metadata.requireTopology().clusterId(), this::isWanted);
    repository.claim();
    LastBackup last = standing.last();
    NextBackup next = NextBackup.after(last == null ? null : last.id(), repository);
    BackupIndex index;
    long takenAt;
    try (Cut cut = Cut.take(node.peers, node.metadata, node.clock)) {
      List<GroupCopy> groups = uploadShards(cut, next, repository);
      if (groups == null) {
        return;
      }
      groups.add(uploadMetadata(cut, next, repository));
      takenAt = cut.at();
      long at = node.clock.lead().timeOfDay(takenAt);
      index =
          new BackupIndex(
              next.id(at, ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE)), groups);
    } catch (CompletionException e) {
      throw new UnavailableException(UnavailableException.reason(e));
    }
    repository.publish(index);
    BucketBackups made =
        standing.after(new LastBackup(index.id(), takenAt, index.bytes(), index.uploadedBytes()));
    var proposal = new Proposal.AdvanceBackups(standing, made);
    if (node.metadata.propose(proposal).join() instanceof Verdict.Accepted) {
      standing = made;
      if (!cleaner.after(index, schedule.keep(), schedule.everyMillis(), repository)) {
        throw new IOException(
            "The last backup needs an object that is damaged or missing in %s. The next sends it again."
                .formatted(repository.bucket()));
      }
    }
  }

  /** Null if it is no longer wanted. */
  private @Nullable List<GroupCopy> uploadShards(Cut cut, NextBackup next, Repository repository) {
    var target =
        new Uploads.Target(cut.request().id(), schedule, repository.cluster(), next.number());
    var done = new ArrayList<GroupCopy>();
    var left = new ArrayList<>(cut.checkpoints());
    while (!left.isEmpty()) {
      if (!isWanted()) {
        return null;
      }
      cut.isStillWanted();
      var asked = left.stream().map(it -> ask(it, target, next.baseRecipeOf(it.shard()))).toList();
      for (Uploads.Uploaded answer : LinkedFutures.all(asked).join()) {
        GroupCopy copy = answer.copy();
        if (copy != null) {
          done.add(copy);
          left.removeIf(taken -> taken.shard() == copy.group());
        }
      }
    }
    return done;
  }

  private CompletableFuture<Uploads.Uploaded> ask(
      Checkpoints.Taken taken, Uploads.Target target, @Nullable Chunk base) {
    var upload = new Uploads.Upload(target, taken.checkpoint(), base);
    return node.peers.ask(taken.coordinator(), Uploads.UPLOAD, upload, Cut.PATIENCE_MILLIS);
  }

  private GroupCopy uploadMetadata(Cut cut, NextBackup next, Repository repository)
      throws IOException {
    Path directory = Files.createDirectories(node.scratch.resolve(cut.request().id()));
    try {
      Files.write(directory.resolve(Manifest.ENTRY), cut.manifest(node.token));
      Path volumes = directory.resolve(MetadataSnapshot.VOLUMES_FILE);
      try (var out = new BufferedOutputStream(Files.newOutputStream(volumes))) {
        cut.metadata().catalog().volumes().writeTo(out, node.metadata.shelf());
      }
      var files = new MetadataFiles(directory, cut.request().id());
      Chunk base = next.baseRecipeOf(Topology.METADATA);
      return GroupUpload.of(files, repository, Topology.METADATA, next.number(), base);
    } finally {
      FileTrees.delete(directory);
    }
  }

  /** They are written anew each time, so no try's are taken for another's. */
  private record MetadataFiles(Path directory, String coordinator) implements GroupUpload.Source {
    @Override
    public Map<String, List<String>> series() {
      return Map.of(
          Manifest.ENTRY,
          List.of(Manifest.ENTRY),
          MetadataSnapshot.VOLUMES_FILE,
          List.of(MetadataSnapshot.VOLUMES_FILE));
    }

    @Override
    public void admit(Path file) {}
  }
}
