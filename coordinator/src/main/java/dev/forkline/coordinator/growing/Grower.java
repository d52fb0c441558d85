package dev.forkline.coordinator.growing;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.growth.Growth;
import dev.forkline.core.growth.Headway;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the node that leads the metadata group, asks how far the shards are, and proposes each next
 * stage. It remembers nothing, and a proposal counts only if nothing has changed since its
 * question.
 */
public final class Grower {
  public static final long EVERY_MILLIS = 100;

  @Since(Formats.FOURTH)
  record HowFar() {}

  /** {@code generations} are those of its sender's topology, or null for none. */
  @Since(Formats.FOURTH)
  record SoFar(List<Headway> groups, @Since(Formats.FIFTH) @Nullable Integer generations) {}

  private static final PeerQuestion<HowFar, SoFar> HEADWAY =
      new PeerQuestion<>("headway", HowFar.class, SoFar.class);

  /** A paused node must not keep a seal from being lifted. */
  private static final long ASK_MILLIS = 400;

  private final Peers peers;
  private final MetadataCopy metadata;
  private final ClusterClock clock;
  private CompletableFuture<?> asking = completedFuture(null);

  /** {@code own} gives the headway of each group that this node leads. */
  public Grower(
      Peers peers, MetadataCopy metadata, ClusterClock clock, Supplier<List<Headway>> own) {
    this.peers = peers;
    this.metadata = metadata;
    this.clock = clock;
    peers.answer(
        HEADWAY,
        _ -> {
          int known = generations();
          return completedFuture(new SoFar(own.get(), known == 0 ? null : Integer.valueOf(known)));
        });
  }

  private int generations() {
    Topology topology = metadata.topology();
    return topology == null ? 0 : topology.generations();
  }

  /** Called every {@link #EVERY_MILLIS}. It never blocks. */
  public void check() {
    Topology topology = metadata.topology();
    if (topology != null
        && topology.hasGrowthToTend()
        && asking.isDone()
        && peers.self().equals(peers.leader(Topology.METADATA))) {
      asking = headway(topology.generations()).thenAccept(reports -> advance(topology, reports));
    }
  }

  /** Empty if no growth was ever ordered. */
  public CompletableFuture<Optional<GrowthReport>> report() {
    Growth growth = metadata.growth();
    if (growth == null) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<List<Headway>> reports =
        growth.isUnderWay() ? headway(generations()) : completedFuture(List.of());
    return reports.thenApply(all -> Optional.of(GrowthReport.of(growth, all)));
  }

  /** Of every group whose leader answers at once, and would know if it had been placed anew. */
  private CompletableFuture<List<Headway>> headway(int generations) {
    return peers
        .askAll(HEADWAY, new HowFar(), ASK_MILLIS)
        .thenApply(
            all ->
                all.values().stream()
                    .filter(it -> requireNonNullElse(it.generations(), 0) == generations)
                    .flatMap(it -> it.groups().stream())
                    .toList());
  }

  private void advance(Topology topology, List<Headway> reports) {
    Growth growth = requireNonNull(topology.growth());
    Growth next = growth.next(reports, topology.shardGroups(), clock.now());
    if (!next.equals(growth)) {
      // Its answer would wait for a dead node's lease, and the next stage cannot.
      var _ = metadata.propose(new Proposal.AdvanceGrowth(growth, next));
    }
  }
}
