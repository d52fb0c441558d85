package dev.forkline.coordinator.growing;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.growth.Growth;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.store.Stores;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds this node's replicas of new shards, even after a cancel, and calls a growth off before
 * they fill its disk.
 */
public final class NewShardFounder {
  public static final long EVERY_MILLIS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(NewShardFounder.class);

  /** More than replicas keep in reserve, which is 1 GiB or a quarter of a small disk. */
  private static final long LEAST_FREE_BYTES = 2L << 30;

  /** Even an empty replica takes some room. */
  private static final long LEAST_FREE_TO_FOUND_BYTES = 256 << 20;

  /** Each order to go on raises the term, and so ends an election that is open. */
  private static final long RESUME_EVERY_MILLIS = 10_000;

  private final String self;
  private final Peers peers;
  private final Map<Integer, Long> resumedAt = new ConcurrentHashMap<>();
  private final Host host;
  private final MetadataCopy metadata;
  private final File disk;
  private final Stores stores;
  private long fittingAttempt = -1;
  private CompletableFuture<?> working = CompletableFuture.completedFuture(null);

  public NewShardFounder(Peers peers, Host host, MetadataCopy metadata, File disk, Stores stores) {
    this.stores = stores;
    this.peers = peers;
    self = peers.self();
    this.host = host;
    this.metadata = metadata;
    this.disk = disk;
  }

  /** Called every {@link #EVERY_MILLIS}. It never blocks. */
  public void check() {
    Topology topology = metadata.topology();
    if (topology != null && topology.hasGrowthToTend() && working.isDone()) {
      working =
          CompletableFuture.runAsync(
              this::tend, Thread.ofPlatform().daemon().name("nursery")::start);
    }
  }

  private void tend() {
    Growth growth = metadata.growth();
    String obstacle = growth != null && growth.isUnderWay() ? obstacleTo(growth) : null;
    if (obstacle != null) {
      metadata.abandonGrowth(obstacle).join();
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

  private @Nullable String obstacleTo(Growth growth) {
    if (disk.getUsableSpace() < Math.min(LEAST_FREE_BYTES, disk.getTotalSpace() / 3)) {
      return "the disk of " + self + " is nearly full";
    }
    if (growth.attempt() != fittingAttempt) {
      long needed = stores.budgetToGrow(growth.to() / growth.from());
      if (needed > stores.budgetBytes()) {
        return "every new shard would get the shared keys of an earlier release. Let those expire, or give %s a disk_budget of %d MiB"
            .formatted(self, Math.ceilDiv(needed, 1 << 20));
      }
      fittingAttempt = growth.attempt();
    }
    return null;
  }

  /**
   * A group's members do not change until the metadata has it as founded. So a wiped node that
   * founds it a second time has only made an old copy of its own disk, which it then refills.
   */
  private void found(int group) throws IOException {
    Topology topology = metadata.isCurrent() ? metadata.topology() : null;
    if (topology == null
        || topology.isFounded(group)
        || !topology.group(group).members().contains(self)) {
      return;
    }
    Log log = host.log(group);
    if (log != null && !topology.hasSuperseded(log)) {
      goOnWithoutTheAbsent(log, topology);
    } else if (isUnderWay(topology) || disk.getUsableSpace() >= LEAST_FREE_TO_FOUND_BYTES) {
      host.found(topology.groupName(group), topology.members(group));
    }
  }

  /**
   * A group that is not founded holds nothing that could be lost. If it waited for a member that is
   * gone, the next replacement would take its majority.
   */
  private void goOnWithoutTheAbsent(Log log, Topology topology) {
    int group = log.group();
    List<String> live = peers.live();
    List<String> members = topology.group(group).members();
    List<String> absent = members.stream().filter(id -> !live.contains(id)).toList();
    long now = ClusterClock.monotonicMillis();
    resumedAt.values().removeIf(at -> now - at > RESUME_EVERY_MILLIS);
    if (!absent.isEmpty()
        && 2 * absent.size() < members.size()
        && (!isUnderWay(topology) || topology.removed().containsAll(absent))
        && log.status().role() == GroupStatus.Role.RECOVERING
        && resumedAt.putIfAbsent(group, now) == null) {
      var _ =
          log.forceResume()
              .exceptionally(
                  tooFewAnswered -> {
                    LOG.debug("Shard {} cannot be founded yet", group, tooFewAnswered);
                    resumedAt.remove(group);
                    return null;
                  });
    }
  }

  private static boolean isUnderWay(Topology topology) {
    Growth growth = topology.growth();
    return growth != null && growth.isUnderWay();
  }
}
