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
import dev.forkline.core.growth.Growth.GrowthStage;
import dev.forkline.core.growth.Headway;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the node that leads the metadata group, asks how far the shards are, and proposes each next
 * stage. It keeps no plan, and a proposal counts only if nothing has changed since its question.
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

  /** A little over the slowest answers with which a cluster still works. */
  private static final long ASK_MILLIS = 2_500;

  /** A paused node must not keep a seal that is overdue from being lifted. */
  private static final long LAST_ASK_MILLIS = 400;

  /** The metadata's open round, the proposal's own, and the way to the parents and back. */
  private static final int ROUND_TRIPS_TO_SPREAD = 3;

  private static final long MAX_SPREAD_MILLIS = 1_500;

  private final Peers peers;
  private final MetadataCopy metadata;
  private final ClusterClock clock;
  private CompletableFuture<?> asking = completedFuture(null);

  /** To the nearest other coordinator, in the last round. */
  private volatile long roundTripMillis;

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
      asking = advance(topology);
    }
  }

  /** Empty if no growth was ever ordered. */
  public CompletableFuture<Optional<GrowthReport>> report() {
    Growth growth = metadata.growth();
    if (growth == null) {
      return completedFuture(Optional.empty());
    }
    if (!growth.isUnderWay()) {
      return completedFuture(Optional.of(GrowthReport.of(growth, List.of(), List.of())));
    }
    int generations = generations();
    List<String> asked = peers.live();
    return peers
        .askAll(HEADWAY, new HowFar(), ASK_MILLIS)
        .thenApply(
            answers -> {
              List<String> silent = asked.stream().filter(id -> !answers.containsKey(id)).toList();
              return Optional.of(
                  GrowthReport.of(growth, headway(answers.values(), generations), silent));
            });
  }

  /** Of every group whose leader would know if it had been placed anew. */
  private static List<Headway> headway(Collection<SoFar> answers, int generations) {
    return answers.stream()
        .filter(it -> requireNonNullElse(it.generations(), 0) == generations)
        .flatMap(it -> it.groups().stream())
        .toList();
  }

  private CompletableFuture<?> advance(Topology topology) {
    Growth growth = requireNonNull(topology.growth());
    Function<Collection<SoFar>, Growth> after =
        answers ->
            growth.next(
                headway(answers, topology.generations()), topology.shardGroups(), nowFor(growth));
    long left = growth.since() + Growth.MAX_SEAL_MILLIS - nowFor(growth);
    long millis =
        growth.stage() == GrowthStage.SEALING
            ? Math.clamp(left, LAST_ASK_MILLIS, ASK_MILLIS)
            : ASK_MILLIS;
    return askUntil(answers -> isProgress(growth, after.apply(answers)), millis)
        .thenApply(after)
        .thenAccept(
            next -> {
              if (!next.equals(growth)) {
                // Its answer would wait for a dead node's lease, and the next stage cannot.
                var _ = metadata.propose(new Proposal.AdvanceGrowth(growth, next));
              }
            });
  }

  /** A seal is dated when it is proposed, and the shards serve on until the news of it arrives. */
  private long nowFor(Growth growth) {
    long spreading = Math.min(ROUND_TRIPS_TO_SPREAD * roundTripMillis, MAX_SPREAD_MILLIS);
    return clock.now() - (growth.stage() == GrowthStage.SEALING ? spreading : 0);
  }

  /** A seal is not given up before all have had their time to answer. */
  private static boolean isProgress(Growth growth, Growth next) {
    return !next.equals(growth)
        && (growth.stage() != GrowthStage.SEALING || next.stage() == GrowthStage.DONE);
  }

  /** A node that is slow, and leads nothing, holds up no stage. */
  private CompletableFuture<Collection<SoFar>> askUntil(
      Predicate<Collection<SoFar>> enough, long millis) {
    var answers = new CopyOnWriteArrayList<SoFar>();
    var heard = new CompletableFuture<Collection<SoFar>>();
    long askedAt = ClusterClock.monotonicMillis();
    var timed = new AtomicBoolean();
    BiConsumer<String, SoFar> take =
        (id, answer) -> {
          if (!id.equals(peers.self()) && !timed.getAndSet(true)) {
            roundTripMillis = ClusterClock.monotonicMillis() - askedAt;
          }
          answers.add(answer);
          if (enough.test(answers)) {
            heard.complete(answers);
          }
        };
    var _ =
        CompletableFuture.allOf(
                peers.live().stream()
                    .map(
                        id ->
                            peers
                                .ask(id, HEADWAY, new HowFar(), millis)
                                .thenAccept(answer -> take.accept(id, answer)))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> heard.complete(answers));
    return heard;
  }
}
