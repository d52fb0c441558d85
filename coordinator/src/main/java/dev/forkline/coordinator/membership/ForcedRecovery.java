package dev.forkline.coordinator.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.replication.GroupStatus;
import dev.forkline.replication.Host;
import dev.forkline.replication.Log;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries an operator's word to the groups that wait for a replica which is not coming back. */
public final class ForcedRecovery {
  record GoOn(Set<Integer> except) {}

  record Outcomes(Map<Integer, String> byGroup) {}

  private static final PeerQuestion<GoOn, Outcomes> GO_ON =
      new PeerQuestion<>("go-on", GoOn.class, Outcomes.class);
  private static final long TIMEOUT_MILLIS = 15_000;
  private static final long JOIN_MILLIS = 8_000;

  /** Within the minute for which a client waits. */
  private static final long METADATA_MILLIS = 40_000;

  private static final long PAUSE_MILLIS = 1_000;
  private static final String RESUMED = "resumed";

  private final Peers peers;
  private final Host host;
  private final Supplier<@Nullable Topology> topology;
  private final ClusterBinding clusterBinding;

  public ForcedRecovery(
      Peers peers,
      Host host,
      ClusterBinding clusterBinding,
      Supplier<@Nullable Topology> topology) {
    this.topology = topology;
    this.clusterBinding = clusterBinding;
    this.peers = peers;
    this.host = host;
    peers.answer(GO_ON, this::resumeHere);
  }

  /**
   * Asks the nodes directly, since the metadata group may be among those that wait, and one after
   * another, so that each group is forced only once.
   */
  public CompletableFuture<Map<Integer, String>> resume(boolean disksAreIntact) {
    return IntactDisks.tell(peers, disksAreIntact).thenCompose(_ -> resume(new TreeMap<>()));
  }

  CompletableFuture<Map<Integer, String>> resume(Map<Integer, String> soFar) {
    long now = ClusterClock.monotonicMillis();
    return resume(soFar, now + JOIN_MILLIS, now + METADATA_MILLIS);
  }

  /**
   * One round may be too few. An empty node makes its replicas only once it has this word, and a
   * restarted one knows the shards only once the metadata group has resumed. A group that has lost
   * a majority has a leader only once the cluster is treated as restored, and the operator's next
   * steps must follow that. So the shards' time runs only once the metadata group serves.
   */
  private CompletableFuture<Map<Integer, String>> resume(
      Map<Integer, String> soFar, long until, long metadataDue) {
    boolean knowsAll = topology.get() != null;
    int resumedBefore = Collections.frequency(soFar.values(), RESUMED);
    return askAll(soFar)
        .thenCompose(
            all -> {
              long now = ClusterClock.monotonicMillis();
              int resumed = Collections.frequency(all.values(), RESUMED);
              boolean awaitsMetadata =
                  RESUMED.equals(all.get(Topology.METADATA))
                      && now < metadataDue
                      && (!knowsAll
                          || all.values().stream()
                              .anyMatch(it -> it.contains(GroupStatus.METADATA)));
              long due = resumed > resumedBefore || awaitsMetadata ? now + JOIN_MILLIS : until;
              boolean led = all.keySet().stream().allMatch(group -> peers.leader(group) != null);
              return (knowsAll && resumed == all.size() && led) || now > due
                  ? completedFuture(all)
                  : completedFuture(all)
                      .thenComposeAsync(
                          _ -> resume(all, due, metadataDue),
                          delayedExecutor(PAUSE_MILLIS, MILLISECONDS));
            });
  }

  CompletableFuture<Map<Integer, String>> askAll(Map<Integer, String> soFar) {
    soFar.replaceAll((group, outcome) -> peers.leader(group) == null ? outcome : RESUMED);
    CompletableFuture<Map<Integer, String>> all = completedFuture(soFar);
    var round = new TreeMap<Integer, String>();
    for (String node : peers.live()) {
      all = all.thenCompose(outcomes -> resumeAt(node, outcomes, round));
    }
    return all.thenApply(this::withTheUnheld);
  }

  /** Nobody speaks for a group whose holders are all silent, or have no replica of it. */
  private Map<Integer, String> withTheUnheld(Map<Integer, String> outcomes) {
    Topology known = topology.get();
    if (known != null) {
      List<String> live = peers.live();
      known
          .groups()
          .forEach(
              (group, held) -> {
                if (known.isInUse(group) && peers.leader(group) == null) {
                  String reason =
                      live.stream().noneMatch(held::isHeldBy)
                          ? "no replica answers; silent: " + held.members()
                          : "it has no leader; see what its replicas on %s wait for"
                              .formatted(held.members());
                  outcomes.merge(
                      group,
                      reason,
                      (said, _) ->
                          said.equals(RESUMED) || said.contains(reason)
                              ? said
                              : both(said, reason));
                }
              });
    } else if (peers.leader(Topology.METADATA) == null) {
      outcomes.putIfAbsent(
          Topology.METADATA,
          "no replica answers; start the coordinators that have one, or restore a backup");
    }
    return outcomes;
  }

  private CompletableFuture<Map<Integer, String>> resumeAt(
      String node, Map<Integer, String> all, Map<Integer, String> round) {
    var resumed = new TreeSet<>(all.keySet());
    resumed.removeIf(group -> !RESUMED.equals(all.get(group)));
    return peers
        .ask(node, GO_ON, new GoOn(resumed), TIMEOUT_MILLIS)
        .thenApply(
            outcomes -> {
              outcomes
                  .byGroup()
                  .forEach((group, it) -> round.merge(group, it, ForcedRecovery::both));
              all.putAll(round);
              return all;
            });
  }

  /** Any one replica may be the only one that knows which node is missing. */
  private static String both(String earlier, String later) {
    return later.equals(RESUMED) || later.equals(earlier) ? later : earlier + "; " + later;
  }

  private CompletableFuture<Outcomes> resumeHere(GoOn order) {
    clusterBinding.goOn();
    var outcomes = new ConcurrentHashMap<Integer, String>();
    var asked = new ArrayList<CompletableFuture<Void>>();
    for (Log log : host.logs()) {
      int group = log.group();
      if (!order.except().contains(group) && peers.leader(group) == null) {
        asked.add(
            force(log).thenAccept(outcome -> outcome.ifPresent(it -> outcomes.put(group, it))));
      }
    }
    return LinkedFutures.all(asked).thenApply(_ -> new Outcomes(outcomes));
  }

  /** Empty if this replica waits for nobody. */
  private CompletableFuture<Optional<String>> force(Log log) {
    GroupStatus status = log.status();
    CompletableFuture<Boolean> resumed =
        switch (status.role()) {
          case RECOVERING -> log.forceResume().thenApply(_ -> true);
          case FOLLOWER, CANDIDATE -> log.goOnAlone();
          case LEADER -> completedFuture(false);
          case STOPPED ->
              failedFuture(
                  new UnavailableException(
                      "the replica on %s waits for %s. Remove any coordinator that is gone for good"
                          .formatted(peers.self(), status.waitingFor())));
        };
    return resumed
        .thenApply(did -> did ? Optional.of(RESUMED) : Optional.<String>empty())
        .exceptionally(failure -> Optional.of(UnavailableException.reason(failure)));
  }
}
