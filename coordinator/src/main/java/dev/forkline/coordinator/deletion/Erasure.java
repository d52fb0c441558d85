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

/**
 * Has expired history leave the Raft log and the snapshot too. A busy shard replaces both all the
 * time, but a quiet one would keep them for ever.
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
  private final Map<Integer, Integer> checksLeft = new HashMap<>();

  public Erasure(Peers peers, Host host, Stores stores, Shards shards) {
    this.peers = peers;
    this.host = host;
    this.stores = stores;
    peers.listen(STIR, (_, stir) -> shards.stir(stir.shard()));
  }

  /** Called every {@link #EVERY_MILLIS}. It never blocks. */
  public void check() {
    for (Log log : host.logs()) {
      int shard = log.group();
      boolean erasing = checksLeft.containsKey(shard);
      if (erasing) {
        checksLeft.computeIfPresent(shard, (_, left) -> left > 1 ? left - 1 : null);
        stir(shard);
      }
      if (shard != Topology.METADATA
          && (stores.awaitsSnapshotOf(shard) || (!erasing && stores.shard(shard).takeDropped()))) {
        checksLeft.put(shard, CHECKS_FOR_ONE - 1);
        log.erase();
      }
    }
  }

  private void stir(int shard) {
    String leader = peers.leader(shard);
    if (leader != null) {
      peers.send(leader, STIR, new Stir(shard));
    }
  }
}
