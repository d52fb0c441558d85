package dev.forkline.coordinator.format;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.Metadata;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.Peer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Raises the cluster's format once every coordinator, and every worker that they hear, reads it.
 */
public final class Upgrade {
  public static final long EVERY_MILLIS = 1_000;

  /** Workers are no members, so only time tells one that has gone from one that is redialling. */
  static final long SETTLE_MILLIS = 10_000;

  private static final int NAMES_SHOWN = 10;

  /** Asks a coordinator whether it and its links read this format. */
  record Check(int format) {}

  /**
   * One coordinator's view.
   *
   * @param older the nodes that do not read the format
   * @param settledMillis since it started, or last had a link to an older node
   */
  record View(List<String> older, long settledMillis, boolean hearsWorkers) {}

  private static final PeerQuestion<Check, View> CHECK =
      new PeerQuestion<>("format", Check.class, View.class);

  private final Peers peers;
  private final MetadataCopy metadata;
  private final Supplier<List<Peer>> links;
  private volatile long unsettledAt = ClusterClock.monotonicMillis();
  private volatile @Nullable String waitingFor;

  public Upgrade(Peers peers, MetadataCopy metadata, Supplier<List<Peer>> links) {
    this.peers = peers;
    this.metadata = metadata;
    this.links = links;
    peers.answer(CHECK, check -> completedFuture(view(check.format())));
  }

  /** What keeps the cluster from the newest format, in words for an operator; null if nothing. */
  public @Nullable String waitingFor() {
    return isDue(metadata.get()) ? waitingFor : null;
  }

  /** Called every {@link #EVERY_MILLIS}. */
  public void check() {
    Metadata copy = metadata.get();
    if (copy == null || !isDue(copy)) {
      return;
    }
    peers
        .askAll(CHECK, new Check(Formats.NEWEST), EVERY_MILLIS)
        .thenAccept(
            views -> {
              String objection = objection(copy.topology().staying(), views);
              waitingFor = objection;
              if (objection == null && peers.self().equals(peers.leader(Topology.METADATA))) {
                metadata.propose(new Proposal.RaiseFormat(Formats.NEWEST));
              }
            });
  }

  static @Nullable String objection(List<String> members, Map<String, View> views) {
    var older = new TreeSet<String>();
    views.values().forEach(view -> older.addAll(view.older()));
    if (!older.isEmpty()) {
      return "These nodes still run an older release: %s.".formatted(some(older));
    }
    List<String> absent = members.stream().filter(id -> !views.containsKey(id)).toList();
    if (!absent.isEmpty()) {
      return "These coordinators must start or be removed: %s.".formatted(some(absent));
    }
    if (views.values().stream().noneMatch(View::hearsWorkers)) {
      return "No worker is up.";
    }
    return views.values().stream().allMatch(view -> view.settledMillis() >= SETTLE_MILLIS)
        ? null
        : "It ends once no older node has been heard for %d s.".formatted(SETTLE_MILLIS / 1000);
  }

  private View view(int format) {
    List<Peer> linked = links.get();
    var older = new TreeSet<String>();
    linked.stream().filter(peer -> peer.format() < format).forEach(peer -> older.add(peer.id()));
    if (Formats.NEWEST < format) {
      older.add(peers.self());
    }
    long now = ClusterClock.monotonicMillis();
    if (!older.isEmpty()) {
      unsettledAt = now;
    }
    boolean hearsWorkers = linked.stream().anyMatch(peer -> peer.role() == NodeRole.WORKER);
    return new View(List.copyOf(older), now - unsettledAt, hearsWorkers);
  }

  private static boolean isDue(@Nullable Metadata copy) {
    return copy != null && copy.format() < Formats.NEWEST;
  }

  private static String some(Collection<String> names) {
    String first = String.join(", ", names.stream().limit(NAMES_SHOWN).toList());
    return names.size() <= NAMES_SHOWN
        ? first
        : "%s and %d more".formatted(first, names.size() - NAMES_SHOWN);
  }
}
