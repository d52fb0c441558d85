package dev.forkline.coordinator;

import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Sealed;
import dev.forkline.replication.Host;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** The layout of a coordinator's files. Only one process at a time may have it open. */
final class DataDirectory implements AutoCloseable {
  private final Path root;
  private final FileChannel lock;

  DataDirectory(Path root) throws IOException {
    this.root = Files.createDirectories(root);
    lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      lock.close();
      throw new IOException("Another coordinator is using " + root + ". Stop it first.");
    }
  }

  Path root() {
    return root;
  }

  /** Logs and snapshots: all that a restart needs. */
  Path replication() {
    return root.resolve("replication");
  }

  Path stores() {
    return root.resolve("stores");
  }

  Path lessons() {
    return root.resolve("lessons");
  }

  /** What the cluster was founded with; null on a node that joined later, or was wiped. */
  @Nullable Metadata founding() throws IOException {
    return Sealed.read(foundingFile(), Metadata.class);
  }

  /** Founds the groups that {@code self} is a member of. */
  void found(String self, Metadata founding) throws IOException {
    if (Files.exists(replication()) || Files.exists(foundingFile())) {
      throw new IOException(root + " has been used. A new cluster needs an empty data directory.");
    }
    Topology topology = founding.topology();
    if (!topology.coordinators().containsKey(self)) {
      throw new IOException(self + " is not one of the founders, " + topology.staying() + ".");
    }
    Sealed.write(foundingFile(), founding);
    for (int group : topology.groups().keySet()) {
      if (topology.group(group).isHeldBy(self)) {
        Host.found(replication(), group, topology.members(group));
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
