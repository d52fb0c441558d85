package dev.forkline.coordinator.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.forkline.coordinator.backup.Checkpoints.Take;
import dev.forkline.coordinator.peers.LinkedFutures;
import dev.forkline.coordinator.peers.UnavailableException;
import dev.forkline.coordinator.shard.KeyMail;
import dev.forkline.coordinator.shard.Shards;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The pauses that backups have asked of this node. Pages wait for them, so each has a limit. */
final class BackupPauses {
  /** How long a pause waits to be asked for its checkpoint. */
  static final long UNUSED_MILLIS = 5_000;

  /** For each pause that is not used yet. Whoever completes the future must end the pause. */
  private record Unused(KeyMail.Pause pause, CompletableFuture<Boolean> used) {}

  private final Shards shards;
  private final Map<Take, Unused> unused = new ConcurrentHashMap<>();

  BackupPauses(Shards shards) {
    this.shards = shards;
  }

  void begin(Take take) {
    var begun = new Unused(shards.pauseKeys(take.shard()), new CompletableFuture<>());
    unused.put(take, begun);
    LinkedFutures.expire(begun.used(), UNUSED_MILLIS, () -> "It was not used.")
        .whenComplete(
            (_, failure) -> {
              unused.remove(take, begun);
              if (failure != null) {
                begun.pause().abandon();
              }
            });
  }

  /** Makes a copy and ends the pause. It fails unless the pause has covered the whole of it. */
  <T> CompletableFuture<T> during(Take take, Supplier<CompletableFuture<T>> copy) {
    Unused begun = unused.get(take);
    if (begun == null || !begun.used().complete(true)) {
      return failedFuture(new UnavailableException("The shards were not all ready in time."));
    }
    KeyMail.Pause pause = begun.pause();
    CompletableFuture<T> result =
        copy.get().thenCompose(copied -> pause.finish().thenApply(_ -> copied));
    LinkedFutures.expire(result, Cut.PATIENCE_MILLIS, () -> "A checkpoint took too long.")
        .whenComplete((_, _) -> pause.abandon());
    return result;
  }

  /** Ends those that a backup will no longer use. */
  void giveUp(String backup) {
    unused.forEach(
        (take, begun) -> {
          if (take.backup().equals(backup)) {
            begun.used().cancel(false);
          }
        });
  }
}
