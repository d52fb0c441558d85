package dev.forkline.coordinator.shard;

import dev.forkline.core.state.SharedKey;
import dev.forkline.core.state.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What this node's own replicas prove about the keys that release 0.1 spelt, while leaders of 0.2
 * cannot be asked. No such key is made in the third format, so a look at a replica stays true.
 */
final class OlderKeysAtHand {
  private final IntFunction<@Nullable Store> caughtUp;
  private final Executor reader;

  /** By shard: when the last such key ends, by namespace and tool. */
  private final Map<Integer, CompletableFuture<Map<List<String>, Long>>> looks = new HashMap<>();

  /** {@code caughtUp} gives null for a shard of which this node has no replica that votes. */
  OlderKeysAtHand(IntFunction<@Nullable Store> caughtUp, Executor reader) {
    this.caughtUp = caughtUp;
    this.reader = reader;
  }

  /** False until every shard has been read. It never blocks. */
  synchronized boolean haveEndedBy(long time, String namespace, String tool, int shards) {
    boolean proven = true;
    for (int shard = 0; shard < shards; shard++) {
      Map<List<String>, Long> ends = endsIn(shard);
      proven &= ends != null && ends.getOrDefault(List.of(namespace, tool), time) <= time;
    }
    return proven;
  }

  private @Nullable Map<List<String>, Long> endsIn(int shard) {
    var look = looks.get(shard);
    if (look == null || look.isCompletedExceptionally()) {
      Store store = caughtUp.apply(shard);
      if (store == null) {
        return null;
      }
      look = CompletableFuture.supplyAsync(() -> read(shard, store), reader);
      looks.put(shard, look);
    }
    return look.state() == Future.State.SUCCESS ? look.resultNow() : null;
  }

  private Map<List<String>, Long> read(int shard, Store store) {
    var ends = new HashMap<List<String>, Long>();
    Consumer<SharedKey> note =
        key -> {
          if (key.isOlder()) {
            ends.merge(List.of(key.id().namespace(), key.id().tool()), key.expiresAt(), Math::max);
          }
        };
    // In this order, a key that gets its receipt meanwhile is not missed.
    store.openKeys().forEach(note);
    store.eachAppliedKey(note);
    if (caughtUp.apply(shard) == null) {
      throw new IllegalStateException("Shard " + shard + " began to recover while it was read.");
    }
    return ends;
  }
}
