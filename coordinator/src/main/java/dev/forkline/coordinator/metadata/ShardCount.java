package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.UnavailableException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks what depends on the number of shards. Leaders refuse a question by a count that is behind,
 * so it is asked anew as soon as this node hears of the next.
 */
public final class ShardCount {
  /** One try, which must be safe to give up and to repeat. */
  public interface ByCount<A> {
    CompletableFuture<A> ask(int shards, long patienceMillis);
  }

  private final MetadataCopy metadata;

  private record CountedTry(CompletableFuture<?> answer, int shards) {}

  private final Set<CountedTry> open = ConcurrentHashMap.newKeySet();

  ShardCount(MetadataCopy metadata) {
    this.metadata = metadata;
  }

  public <A> CompletableFuture<A> ask(long patienceMillis, ByCount<A> question) {
    var result = new CompletableFuture<A>();
    try {
      ask(ClusterClock.monotonicMillis() + patienceMillis, question, result);
    } catch (UnavailableException e) {
      result.completeExceptionally(e);
    }
    return result;
  }

  private <A> void ask(long until, ByCount<A> question, CompletableFuture<A> result) {
    int shards = get();
    CompletableFuture<A> asked =
        question.ask(shards, Math.max(0, until - ClusterClock.monotonicMillis()));
    var counted = new CountedTry(asked, shards);
    open.add(counted);
    LinkedFutures.within(result, asked)
        .whenComplete(
            (answer, failure) -> {
              open.remove(counted);
              if (failure == null) {
                result.complete(answer);
              } else if (shards == get()) {
                result.completeExceptionally(failure);
              } else if (!result.isDone()) {
                ask(until, question, result);
              }
            });
    giveUpIfBehind(counted);
  }

  void changed() {
    open.forEach(this::giveUpIfBehind);
  }

  private void giveUpIfBehind(CountedTry asked) {
    if (asked.shards() != get()) {
      asked.answer().cancel(false);
    }
  }

  private int get() {
    return metadata.requireTopology().shards();
  }
}
