package dev.forkline.coordinator.deletion;

import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import dev.forkline.store.Stores;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has expired history and deleted namespaces leave the Raft log and the snapshot too. A busy shard
 * replaces both all the time, but a quiet one would keep them for ever.
 */
public final class Erasure {
  public static final long EVERY_MILLIS = 15_000;

  /** Of these checks, one begins an erasure, and each of the others asks for an entry. */
  private static final int CHECKS_FOR_ONE = 4;

  /** To a shard's leader: commit something, since a snapshot can only follow an entry. */
  @Since(Formats.THIRD)
  record Stir(int shard) {}

  private static final PeerTopic<Stir> STIR = new PeerTopic<>("stir", Stir.class);

  private final Peers peers;
  private final Host host;
  private final Stores stores;
  private final Supplier<Set<String>> deleted;
  private final LongSupplier clock;
  private final Map<Integer, Integer> checksLeft = new HashMap<>();

  /** The groups that had applied their whole logs at the last check, which was at this time. */
  private Set<Integer> caughtUp = Set.of();

  private long checkedAt;
  private int erasedNamespaces;

  /**
   * {@code deleted} gives the namespaces that have been deleted, and {@code clock} the cluster's
   * time.
   */
  public Erasure(
      Peers peers,
      Host host,
      Stores stores,
      Shards shards,
      Supplier<Set<String>> deleted,
      LongSupplier clock) {
    this.deleted = deleted;
    this.clock = clock;
    this.peers = peers;
    this.host = host;
    this.stores = stores;
    stores.tellDeletedBy(namespace -> deleted.get().contains(namespace));
    peers.listen(STIR, (_, stir) -> shards.stir(stir.shard()));
  }

  /** Called every {@link #EVERY_MILLIS}. It never blocks. */
  public void check() {
    tellHowFarApplied();
    for (Log log : host.logs()) {
      int shard = log.group();
      boolean erasing = checksLeft.containsKey(shard);
      if (erasing) {
        checksLeft.computeIfPresent(shard, (_, left) -> left > 1 ? left - 1 : null);
        stir(shard);
      }
      if (isDue(shard, erasing)) {
        checksLeft.put(shard, CHECKS_FOR_ONE - 1);
        log.erase();
      }
    }
  }

  private boolean isDue(int group, boolean erasing) {
    if (group != Topology.METADATA) {
      return stores.awaitsSnapshotOf(group) || (!erasing && stores.shard(group).takeDropped());
    }
    int before = erasedNamespaces;
    erasedNamespaces = erasing ? before : deleted.get().size();
    return erasedNamespaces != before;
  }

  /** It takes two checks, since a process that has just woken does not know what it has missed. */
  private void tellHowFarApplied() {
    long now = clock.getAsLong();
    Set<Integer> before = caughtUp;
    caughtUp =
        host.logs().stream()
            .filter(log -> log.group() != Topology.METADATA && log.hasAppliedAll())
            .map(Log::group)
            .collect(Collectors.toSet());
    caughtUp.stream()
        .filter(before::contains)
        .forEach(shard -> stores.shard(shard).hasAppliedThrough(checkedAt));
    checkedAt = now;
  }

  private void stir(int shard) {
    String leader = peers.leader(shard);
    if (leader != null && shard != Topology.METADATA) { // Its leases bring entries all the time.
      peers.send(leader, STIR, new Stir(shard));
    }
  }
}
