package dev.forkline.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.coordinator.backup.BackupSource;
import dev.forkline.coordinator.backup.Manifest;
import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.clock.TimeFile;
import dev.forkline.coordinator.format.DataFormat;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataSnapshot;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.coordinator.process.FileTrees;
import dev.forkline.core.codec.Formats;
import dev.forkline.replication.host.Hosts;
import dev.forkline.transport.config.NodeConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a coordinator's files. Only one process at a time may have it open. */
final class DataDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final Path root;
  private final FileChannel lock;
  private final DataFormat format;

  DataDirectory(Path root) throws IOException {
    // It will hold every input and output, so a new one is for its owner alone.
    var ownerOnly =
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));
    this.root = Files.createDirectories(root, ownerOnly);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("Another coordinator is using " + root + ". Stop it first.");
    }
    try {
      undoHalfFounding();
      format = new DataFormat(root.resolve("format"));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  Path root() {
    return root;
  }

  DataFormat format() {
    return format;
  }

  /** Whether it holds data that a release which cannot run beside this one has left. */
  boolean isOfAnOlderRelease() throws IOException {
    return format.get() < Formats.OLDEST_LINKED && hasBeenUsed();
  }

  /** Logs and snapshots: all that a restart needs. */
  Path replication() {
    return root.resolve("replication");
  }

  Path stores() {
    return root.resolve("stores");
  }

  /** For a backup that is being made or restored. */
  Path checkpoints() {
    return root.resolve("checkpoints");
  }

  Path clusterBinding() {
    return root.resolve("cluster");
  }

  Path time() {
    return root.resolve("time");
  }

  Path removedSeeds() {
    return root.resolve("removed-seeds");
  }

  Path lastTopology() {
    return root.resolve("last-topology");
  }

  Path digestKeys() {
    return root.resolve("digest-keys");
  }

  Path capacity() {
    return root.resolve("capacity");
  }

  /** Copies of the namespaces' definitions, which can be fetched again. */
  Path shelf() {
    return root.resolve("shelf");
  }

  /** What was learned of the runbooks that are idle. */
  Path idleLessons() {
    return root.resolve("idle-lessons");
  }

  Path lessons() {
    return root.resolve("lessons");
  }

  /** What the cluster was founded with; null if this is no founder, or its record is damaged. */
  @Nullable Metadata founding() throws IOException {
    requireNoHalfRestore();
    try {
      return ChecksummedFile.read(foundingFile(), Metadata.class);
    } catch (ChecksummedFile.DamagedException e) {
      LOG.warn("{}. The metadata group has what it held.", e.getMessage());
      return null;
    }
  }

  /** False on a node that joined later, or was wiped. */
  boolean isFounder() {
    return Files.exists(foundingFile());
  }

  /** A node that has only run empty has left nothing that counts. Not for one that runs. */
  boolean hasBeenUsed() throws IOException {
    return isFounder()
        || Files.exists(clusterBinding())
        || (Files.exists(replication())
            && (format.get() > Formats.FIRST || Hosts.holdsAGroup(replication())));
  }

  /** Founds the groups that {@code self} is a member of, empty. */
  void found(String self, Founding founding) throws IOException {
    Topology topology = founding.topology();
    requireNoHalfRestore();
    requireFounder(self, topology);
    foundUnused(self, founding);
  }

  /** The same where that has been checked. It is undone at the next start unless it has ended. */
  Metadata foundUnused(String self, Founding founding) throws IOException {
    Metadata first = Metadata.founding(founding.topology(), CatalogState.initial());
    Files.createFile(foundingBegun());
    ChecksummedFile.sync(root);
    found(self, first, null);
    Files.delete(foundingBegun());
    ChecksummedFile.sync(root);
    return first;
  }

  /** No replica runs while this is there, and no other node hears of the cluster. */
  private Path foundingBegun() {
    return root.resolve("founding-begun");
  }

  private void undoHalfFounding() throws IOException {
    if (Files.exists(foundingBegun())) {
      LOG.warn("A founding in {} was cut short, and is undone. Run `forkline init` again.", root);
      FileTrees.delete(replication());
      Files.deleteIfExists(foundingFile());
      DataFormat.erase(root.resolve("format"));
      ChecksummedFile.sync(root);
      Files.delete(foundingBegun());
      ChecksummedFile.sync(root);
    }
  }

  /** Founds the groups that {@code self} is a member of, with what a backup holds. */
  void restore(NodeConfig config, List<Contact> founders, BackupSource backup, long now)
      throws IOException {
    String self = config.id();
    Path unpacked = checkpoints();
    if (Files.exists(restoring())) {
      undoRestore();
    }
    Manifest manifest = backup.manifest();
    if (manifest.cameFrom(config.token())) {
      throw new IOException(
          "The config has the token of the cluster that %s came from. Give the new cluster a new one, so that the old one's workers and clients cannot reach it."
              .formatted(backup));
    }
    Topology old = manifest.metadata().topology();
    // Every founder derives the same identity, which no other restore of this backup has.
    String seed =
        old.clusterId()
            + manifest.takenAt()
            + founders.stream().map(Contact::toString).sorted().toList()
            + Founding.replicasOf(config)
            + "@"
            + now;
    String id = UUID.nameUUIDFromBytes(seed.getBytes(UTF_8)).toString();
    Topology topology =
        new Founding(id, founders, old.shards(), Founding.replicasOf(config)).topology();
    requireFounder(self, topology);
    requireRoom(backup.bytes() / topology.shards() * shardsOf(self, topology));
    FileTrees.delete(unpacked);
    Files.createFile(restoring());
    ChecksummedFile.sync(root);
    try {
      backup.unpack(shard -> topology.group(shard).isHeldBy(self), unpacked);
      if (manifest.jumps() != null) {
        TimeFile.inherit(time(), manifest.jumps());
      }
      Metadata restored = manifest.restoredAs(topology);
      // As a snapshot, since a catalog may be larger than a log entry.
      MetadataSnapshot.write(unpacked.resolve(Integer.toString(Topology.METADATA)), restored);
      found(self, restored, unpacked);
      Files.delete(restoring());
      ChecksummedFile.sync(root);
    } catch (IOException e) {
      undoRestore();
      throw e;
    } finally {
      FileTrees.delete(unpacked);
    }
  }

  /** There while a restore runs, or was killed. Only an empty directory is given it. */
  private Path restoring() {
    return root.resolve("restoring");
  }

  private void undoRestore() throws IOException {
    FileTrees.delete(checkpoints());
    FileTrees.delete(replication());
    Files.deleteIfExists(foundingFile());
    Files.deleteIfExists(restoring());
  }

  private void requireNoHalfRestore() throws IOException {
    if (Files.exists(restoring())) {
      throw new IOException("A restore into " + root + " was cut short. Run it again.");
    }
  }

  private static long shardsOf(String self, Topology topology) {
    return IntStream.range(0, topology.shards())
        .filter(shard -> topology.group(shard).isHeldBy(self))
        .count();
  }

  private void requireRoom(long bytes) throws IOException {
    long free = root.toFile().getUsableSpace();
    if (bytes > free) {
      throw new IOException(
          "The restore needs %d MiB in %s, which has %d MiB free. Name more founders with --with, and each takes only its own shards."
              .formatted(Math.ceilDiv(bytes, 1 << 20), root, free >> 20));
    }
  }

  private void requireFounder(String self, Topology topology) throws IOException {
    if (hasBeenUsed()) {
      throw new IOException(root + " has been used. A new cluster needs an empty data directory.");
    }
    if (!topology.coordinators().containsKey(self)) {
      throw new IOException(self + " is not one of the founders, " + topology.staying() + ".");
    }
  }

  private void found(String self, Metadata founding, @Nullable Path snapshots) throws IOException {
    Topology topology = founding.topology();
    format.raiseTo(founding.format());
    ChecksummedFile.write(foundingFile(), founding);
    for (int group : topology.groups().keySet()) {
      if (topology.group(group).isHeldBy(self)) {
        Path state = snapshots == null ? null : snapshots.resolve(Integer.toString(group));
        Hosts.found(replication(), group, topology.members(group), state);
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private Path foundingFile() {
    return root.resolve("founding");
  }

  private boolean tryLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }
}
