package dev.forkline.coordinator.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.forkline.coordinator.metadata.MetadataCopy;
import dev.forkline.coordinator.peers.Futures;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.peers.Question;
import dev.forkline.coordinator.process.Threads;
import dev.forkline.coordinator.shard.Shards;
import dev.forkline.store.Query;
import dev.forkline.store.Summary;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.stream.IntStream;

/**
 * Lists workflows across all shards. Each leader first proves that it leads, so a row is never
 * older than an answer given before.
 */
public final class Listing implements AutoCloseable {
  record Ask(int shard, Query query) {}

  record Page(List<Summary> rows) {}

  private static final Question<Ask, Page> LIST = new Question<>("list", Ask.class, Page.class);

  private final Peers peers;
  private final MetadataCopy metadata;

  /** Scans read the disk, so they stay off the leaders' threads. */
  private final ExecutorService scans = Threads.pool("listing", 2);

  public Listing(Peers peers, MetadataCopy metadata, Shards shards) {
    this.peers = peers;
    this.metadata = metadata;
    peers.answer(
        LIST,
        ask ->
            shards
                .confirm(ask.shard())
                .thenApplyAsync(store -> new Page(store.list(ask.query())), scans));
  }

  public CompletableFuture<List<Summary>> list(Query query, long patienceMillis) {
    return completedFuture(metadata)
        .thenCompose(copy -> pages(query, copy.requireTopology().shards(), patienceMillis))
        .thenApplyAsync(pages -> query.merge(pages.stream().map(Page::rows).toList()), scans);
  }

  private CompletableFuture<List<Page>> pages(Query query, int shards, long patienceMillis) {
    return Futures.all(
        IntStream.range(0, shards)
            .mapToObj(
                shard ->
                    peers.askLeader(shard, LIST, () -> new Ask(shard, query), 0, patienceMillis))
            .toList());
  }

  @Override
  public void close() {
    scans.close();
  }
}
