package dev.forkline.coordinator.routing;

import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.PeerQuestion;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.state.Act;
import dev.forkline.store.listing.ActQuery;
import dev.forkline.store.listing.Query;
import dev.forkline.store.listing.Span;
import dev.forkline.store.listing.Summary;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;

/**
 * Lists workflows and acts across all shards. Each leader first proves that it leads, so a row is
 * never older than an answer given before.
 */
public final class ShardListing implements AutoCloseable {
  /** {@code span} is set for a listing of every namespace. */
  record Ask(
      int shard,
      Query query,
      @Since(Formats.SECOND) @Nullable Span span,
      @Since(Formats.FOURTH) @Nullable Integer shards) {
    static Ask of(int shard, Span span, @Nullable Integer shards) {
      return new Ask(shard, span.query(), span.isEverywhere() ? span : null, shards);
    }

    Span whole() {
      return span == null ? Span.of(query) : span;
    }
  }

  record Page(List<Summary> rows) {}

  private static final PeerQuestion<Ask, Page> LIST =
      new PeerQuestion<>("list", Ask.class, Page.class);

  @Since(Formats.SIXTH)
  record AskForActs(int shard, ActQuery query, int shards) {}

  @Since(Formats.SIXTH)
  record Acts(List<Act> newestFirst) {}

  private static final PeerQuestion<AskForActs, Acts> ACTS =
      new PeerQuestion<>("acts", AskForActs.class, Acts.class);

  private final Peers peers;
  private final MetadataCopy metadata;

  /** Scans read the disk, so they stay off the leaders' threads. */
  private final ExecutorService scans =
      Threads.pool("listing", Math.max(2, Runtime.getRuntime().availableProcessors() / 4));

  public ShardListing(Peers peers, MetadataCopy metadata, Shards shards) {
    this.peers = peers;
    this.metadata = metadata;
    peers.answer(
        LIST,
        ask ->
            shards
                .proveLead(ask.shard(), ask.shards())
                .thenApplyAsync(
                    store ->
                        Shards.unlessGrown(
                            page(
                                store.list(
                                    ask.whole(), this::exists, metadata.catalog().restore())),
                            store,
                            ask.shards()),
                    scans));
    peers.answer(
        ACTS,
        ask ->
            shards
                .proveLead(ask.shard(), ask.shards())
                .thenApplyAsync(store -> new Acts(store.acts(ask.query())), scans));
  }

  private Page page(List<Summary> rows) {
    return new Page(PageTrimmer.of(rows, metadata.requireTopology().shards()));
  }

  /** A deleted namespace's history stays in the stores until it expires. */
  private boolean exists(String namespace) {
    return !metadata.catalog().state().removalsSoFar().deleted().contains(namespace);
  }

  public CompletableFuture<List<Summary>> list(Span span, long patienceMillis) {
    return metadata
        .shardCount()
        .ask(patienceMillis, (shards, left) -> pages(span, shards, left))
        .thenApplyAsync(pages -> span.merge(pages.stream().map(Page::rows).toList()), scans);
  }

  private CompletableFuture<List<Page>> pages(Span span, int shards, long patienceMillis) {

    var pages = new ArrayList<CompletableFuture<Page>>();
    for (int shard = 0; shard < shards; shard++) {
      var ask = Ask.of(shard, span, shards);
      pages.add(peers.askLeader(shard, LIST, () -> ask, 0, patienceMillis));
    }
    return LinkedFutures.all(pages);
  }

  public CompletableFuture<List<Act>> acts(ActQuery query, long patienceMillis) {
    return metadata.shardCount().ask(patienceMillis, (shards, left) -> acts(query, shards, left));
  }

  /** Each shard's page is merged as it comes, so that only one page is kept. */
  private CompletableFuture<List<Act>> acts(ActQuery query, int shards, long patienceMillis) {
    var newest = new TreeSet<>(Act.NEWEST_FIRST);
    var merged = new ArrayList<CompletableFuture<Boolean>>();
    for (int shard = 0; shard < shards; shard++) {
      var ask = new AskForActs(shard, query, shards);
      merged.add(
          peers
              .askLeader(shard, ACTS, () -> ask, 0, patienceMillis)
              .thenApplyAsync(page -> merge(page, newest, query.limit()), scans));
    }
    return LinkedFutures.all(merged).thenApply(_ -> List.copyOf(newest));
  }

  private static boolean merge(Acts page, NavigableSet<Act> newest, int limit) {
    synchronized (newest) {
      newest.addAll(page.newestFirst());
      while (newest.size() > limit) {
        newest.pollLast();
      }
    }
    return true;
  }

  @Override
  public void close() {
    scans.close();
  }
}
