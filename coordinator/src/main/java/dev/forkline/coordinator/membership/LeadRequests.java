package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.health.HealthMonitor;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.PeerTopic;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.process.Headroom;
import dev.forkline.coordinator.shard.Shards;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A busy shard goes to the node that is due to lead it only when that node asks. Its shards are
 * with several others, and none of them could tell how many were arriving at once.
 */
public final class LeadRequests {
  public static final long EVERY_MILLIS = 500;

  record Invitation(int shard) {}

  private static final PeerTopic<Invitation> INVITE = new PeerTopic<>("invite", Invitation.class);

  /** It lapses before the next is sent, so that two shards do not come at once. */
  private static final long VALID_MILLIS = 1_000;

  /** Half the delay at which admission stops guessing. */
  private static final long MAX_LAG_MILLIS = 50;

  private final Peers peers;
  private final MetadataCopy metadata;
  private final Shards shards;
  private final HealthMonitor health;
  private final LeadRamp ramp = new LeadRamp();
  private final Headroom headroom = new Headroom();
  private final Map<Integer, Long> validUntil = new ConcurrentHashMap<>();

  public LeadRequests(Peers peers, MetadataCopy metadata, Shards shards, HealthMonitor health) {
    this.health = health;
    this.peers = peers;
    this.metadata = metadata;
    this.shards = shards;
    peers.listen(
        INVITE,
        (_, invitation) ->
            validUntil.put(invitation.shard(), ClusterClock.monotonicMillis() + VALID_MILLIS));
  }

  /** Asks for the next shard, if it is time. */
  public void check(boolean caughtUp) {
    boolean hasRoom = headroom.look() && shards.lagMillis() < MAX_LAG_MILLIS;
    if (!caughtUp) {
      return;
    }
    List<Integer> missing = due().filter(this::isWantedBack).boxed().toList();
    Integer next = ramp.next(missing, hasRoom, ClusterClock.monotonicMillis());
    if (next != null) {
      peers.sendToLeader(next, INVITE, new Invitation(next));
    }
  }

  /** Why this node, whose replicas have caught up, is not ready yet; or null. */
  public @Nullable String waitingFor() {
    return ramp.settles(due().map(shards::storedLiveWorkflows).sum())
        ? null
        : "This coordinator has caught up, and is taking its shards back one at a time.";
  }

  boolean isInvited(int shard) {
    return ClusterClock.monotonicMillis() < validUntil.getOrDefault(shard, Long.MIN_VALUE);
  }

  private boolean isWantedBack(int shard) {
    String leader = peers.leader(shard);
    if (leader == null || leader.equals(peers.self())) {
      return leader == null;
    }
    Topology topology = metadata.requireTopology();
    return topology.leadRank(peers.self()).isBefore(topology.leadRank(leader))
        || LeadLoad.of(peers.self(), topology, peers, health)
            .canTakeFrom(LeadLoad.of(leader, topology, peers, health));
  }

  private IntStream due() {
    Topology topology = metadata.requireTopology();
    return IntStream.range(0, topology.shards())
        .filter(shard -> topology.group(shard).leader().equals(peers.self()));
  }
}
