package dev.forkline.coordinator.membership;

import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Member;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the replicas that their groups have left behind. This node's topology only suggests
 * which.
 */
final class StrayReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(StrayReplicas.class);

  /** A newcomer can be sent a replica before its copy says why, but not by more than a lease. */
  static final long STRAY_MILLIS = 6_000;

  private final String self;
  private final Host host;
  private final IntFunction<CompletableFuture<List<Member>>> successors;
  private final Executor threads;
  private final Map<Integer, Long> since = new HashMap<>();
  private final Set<Integer> dropping = ConcurrentHashMap.newKeySet();

  /** {@code successors} is {@link Departures#successors}. */
  StrayReplicas(
      String self,
      Host host,
      IntFunction<CompletableFuture<List<Member>>> successors,
      Executor threads) {
    this.self = self;
    this.host = host;
    this.successors = successors;
    this.threads = threads;
  }

  /** One thread calls this and {@link #forget}. */
  void check(GroupStatus replica, Topology topology, long now) {
    int group = replica.group();
    // A replica that is ready has a leader, which counts on it, unless that is itself alone.
    if ((replica.ready() && replica.members().size() != 1)
        || !Departures.hasLeft(topology.group(group), self)) {
      since.remove(group);
    } else if (now - since.computeIfAbsent(group, _ -> now) > STRAY_MILLIS && dropping.add(group)) {
      since.remove(group);
      threads.execute(() -> drop(group));
    }
  }

  /** The topology is too old to suggest anything. */
  void forget() {
    since.clear();
  }

  /** Only the second answer is proof. The first spares a member from being stopped for nothing. */
  private void drop(int group) {
    try {
      if (!ask(group).isEmpty() && host.removeIf(group, () -> ask(group))) {
        LOG.info("{} has left this node", Topology.nameOf(group));
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not delete a replica that has moved away", e);
    } finally {
      dropping.remove(group);
    }
  }

  private List<Member> ask(int group) {
    return successors
        .apply(group)
        .exceptionally(
            failure -> {
              String reason = UnavailableException.reason(failure);
              LOG.info("{} keeps its old replica here for now: {}", Topology.nameOf(group), reason);
              return List.of();
            })
        .join();
  }
}
