package dev.forkline.coordinator.growing;

import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth;
import dev.forkline.replication.Host;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Founds this node's replicas of new shards, and calls a growth off before they fill its disk. */
public final class Nursery {
  public static final long EVERY_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(Nursery.class);

  /** More than replicas keep in reserve, which is 1 GiB or a quarter of a small disk. */
  private static final long LEAST_FREE_BYTES = 2L << 30;

  private final String self;
  private final Host host;
  private final MetadataCopy metadata;
  private final File disk;
  private CompletableFuture<?> working = CompletableFuture.completedFuture(null);

  public Nursery(String self, Host host, MetadataCopy metadata, File disk) {
    this.self = self;
    this.host = host;
    this.metadata = metadata;
    this.disk = disk;
  }

  /** Called every {@link #EVERY_MILLIS}. It never blocks. */
  public void check() {
    Growth growth = metadata.growth();
    if (growth != null && growth.isUnderWay() && working.isDone()) {
      working = CompletableFuture.runAsync(this::tend, Thread::startVirtualThread);
    }
  }

  private void tend() {
    if (disk.getUsableSpace() < Math.min(LEAST_FREE_BYTES, disk.getTotalSpace() / 3)) {
      metadata.abandonGrowth("the disk of " + self + " is nearly full").join();
      return;
    }
    try {
      for (int group : metadata.requireTopology().groups().keySet()) {
        found(group);
      }
    } catch (IOException e) {
      LOG.warn("Could not found a new shard, and will try again", e);
    }
  }

  /**
   * A group's members do not change until the metadata has it as founded. So a wiped node that
   * founds it a second time has only made an old copy of its own disk, which it then refills.
   */
  private void found(int group) throws IOException {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    if (topology != null
        && !topology.isFounded(group)
        && topology.group(group).members().contains(self)
        && host.log(group) == null) {
      host.found(group, topology.members(group));
    }
  }
}
