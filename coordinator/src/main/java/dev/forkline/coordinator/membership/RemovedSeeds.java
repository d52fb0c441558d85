package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.Seeds;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.ChecksummedFile;
import dev.forkline.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The addresses in this node's config whose coordinators have been removed. A founder that holds
 * the only replica of the metadata asks the others before it can read that, so they are kept in a
 * file.
 */
public final class RemovedSeeds {
  record Saved(List<String> addresses) {}

  private static final Logger LOG = LoggerFactory.getLogger(RemovedSeeds.class);

  private final Path file;
  private final Seeds seeds;
  private volatile List<String> removed;

  public RemovedSeeds(Path file, Seeds seeds) throws IOException {
    this.file = file;
    this.seeds = seeds;
    try {
      Saved saved = ChecksummedFile.read(file, Saved.class);
      removed = saved == null ? List.of() : saved.addresses();
    } catch (ChecksummedFile.DamagedException e) {
      removed = List.of(); // They are then waited for, which is the safe side.
    }
  }

  boolean contains(String address) {
    return removed.contains(address);
  }

  /** One thread calls it, with each new topology. */
  public void note(Topology topology) {
    List<String> now =
        seeds.addresses().stream()
            .map(Address::toString)
            .filter(address -> isRemoved(address, topology))
            .toList();
    if (!now.equals(removed)) {
      try {
        ChecksummedFile.write(file, new Saved(now));
        removed = now;
      } catch (IOException e) {
        LOG.warn("Cannot note which coordinators have been removed", e);
      }
    }
  }

  private boolean isRemoved(String address, Topology topology) {
    String id =
        topology.coordinators().values().stream()
            .filter(node -> node.linkAddress().equals(address))
            .map(Contact::id)
            .findAny()
            .orElse(seeds.mesh().answeringAt(address));
    return id == null ? contains(address) : topology.removed().contains(id);
  }
}
