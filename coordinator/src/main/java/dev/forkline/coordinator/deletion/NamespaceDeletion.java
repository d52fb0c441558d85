package dev.forkline.coordinator.deletion;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.catalog.CatalogState;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Command;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.Verdict;
import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.metadata.Proposal;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.store.ShardStore;
import dev.forkline.store.listing.Summary;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes a namespace, asks every shard whether it has anything open, and then deletes or reopens
 * it.
 *
 * <p>Once the closing is answered, every leader either knows of it or knows that its catalog is not
 * current, and in both cases takes no workflow. A leader answers only after a round that commits
 * all that it took before. So no shard can gain a workflow after it has said that it has none. Only
 * the catalog's log lifts a closing, and the deletion is refused if that came first.
 */
public final class NamespaceDeletion {
  public static final long EVERY_MILLIS = 1_000;

  /** A closing this old has been left by a node that stopped half way. */
  private static final long ABANDONED_MILLIS = 20_000;

  private static final long PATIENCE_MILLIS = 5_000;

  @Since(Formats.SECOND)
  record Search(int shard, String namespace, @Since(Formats.FOURTH) @Nullable Integer shards) {}

  /** {@code workflow} is one that is open, or that has ended with a write that is not settled. */
  @Since(Formats.SECOND)
  record Occupant(@Nullable String workflow) {}

  private static final PeerQuestion<Search, Occupant> QUESTION =
      new PeerQuestion<>("occupant", Search.class, Occupant.class);

  private final Peers peers;
  private final MetadataCopy metadata;
  private final ClusterClock clock;

  public NamespaceDeletion(Peers peers, MetadataCopy metadata, Shards shards, ClusterClock clock) {
    this.peers = peers;
    this.metadata = metadata;
    this.clock = clock;
    peers.answer(
        QUESTION,
        search ->
            shards
                .confirm(search.shard(), search.shards())
                .thenApplyAsync(
                    store ->
                        Shards.unlessGrown(
                            occupant(store, search.namespace()), store, search.shards()),
                    Thread.ofPlatform().daemon().name("deletion")::start));
  }

  /** Live rows come first, since a workflow can end with a write open, but not the reverse. */
  private static Occupant occupant(ShardStore store, String namespace) {
    var live = store.liveRows().stream().map(Summary::key);
    var writing = store.writes().stream().map(write -> write.order().id().workflow());
    return Stream.concat(live, writing)
        .filter(key -> key.namespace().equals(namespace))
        .findAny()
        .map(key -> new Occupant(key.id()))
        .orElse(new Occupant(null));
  }

  /** {@code by} asks with that token or grant, and {@code id} is that of the last command. */
  public CompletableFuture<Verdict> delete(
      String namespace, String by, Token credential, String id) {
    CatalogState catalog = metadata.catalog().state();
    if (catalog.removalsSoFar().deleted().contains(namespace)) {
      // It can never exist again, so this is a repeat whose first answer was lost.
      return completedFuture(new Verdict.Accepted(catalog.revision(), false));
    }
    // A first look, so that a namespace which is plainly in use is not closed even for a moment.
    return unlessOccupied(namespace, () -> closeAndDelete(namespace, by, credential, id));
  }

  private CompletableFuture<Verdict> closeAndDelete(
      String namespace, String by, Token credential, String id) {
    Command closing = command(by, new Change.CloseNamespace(namespace)).under(credential);
    return metadata
        .propose(new Proposal.Edit(closing))
        .thenCompose(
            closed ->
                closed instanceof Verdict.Refused
                    ? completedFuture(closed)
                    : deleteOrReopen(namespace, closing, credential, id));
  }

  private CompletableFuture<Verdict> deleteOrReopen(
      String namespace, Command closing, Token credential, String id) {
    var deletion = new Change.DeleteNamespace(namespace, closing.id());
    CompletableFuture<Verdict> outcome =
        unlessOccupied(
            namespace,
            () ->
                metadata.propose(
                    new Proposal.Edit(command(id, closing.by(), deletion).under(credential))));
    return outcome
        .handle((verdict, _) -> verdict instanceof Verdict.Accepted)
        .thenCompose(
            deleted ->
                deleted
                    ? outcome
                    : propose(closing.by(), new Change.ReopenNamespace(namespace, closing.id()))
                        .thenCompose(_ -> outcome));
  }

  private CompletableFuture<Verdict> unlessOccupied(
      String namespace, Supplier<CompletableFuture<Verdict>> next) {
    return metadata
        .shardCount()
        .ask(PATIENCE_MILLIS, (shards, left) -> askAll(namespace, shards, left))
        .thenCompose(
            occupants ->
                occupants.stream()
                    .map(Occupant::workflow)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .map(workflow -> completedFuture(occupiedBy(workflow)))
                    .orElseGet(next));
  }

  private CompletableFuture<List<Occupant>> askAll(String namespace, int shards, long millis) {
    return LinkedFutures.all(
        IntStream.range(0, shards)
            .mapToObj(shard -> new Search(shard, namespace, shards))
            .map(search -> peers.askLeader(search.shard(), QUESTION, () -> search, 0, millis))
            .toList());
  }

  private static Verdict occupiedBy(String workflow) {
    return new Verdict.Refused(
        Verdict.Cause.CONFLICT,
        "Workflow %s is open, or has a write that is not settled. Let it end, or cancel or resolve it."
            .formatted(workflow));
  }

  /** Called every {@link #EVERY_MILLIS}. One node is enough, so the metadata leader does it. */
  public void reopenAbandoned() {
    if (clock.isAgreed() && peers.self().equals(peers.leader(Topology.METADATA))) {
      metadata
          .catalog()
          .state()
          .removalsSoFar()
          .closed()
          .forEach(
              (namespace, closure) -> {
                if (clock.now() - closure.at() > ABANDONED_MILLIS) {
                  propose("cluster", new Change.ReopenNamespace(namespace, closure.command()));
                }
              });
    }
  }

  private CompletableFuture<Verdict> propose(String by, Change change) {
    return metadata.propose(new Proposal.Edit(command(by, change)));
  }

  private Command command(String by, Change change) {
    return command(UUID.randomUUID().toString(), by, change);
  }

  private Command command(String id, String by, Change change) {
    return new Command(id, by, clock.now(), change).in(metadata.catalog().format());
  }
}
