package dev.forkline.coordinator.metadata;

import dev.forkline.coordinator.metadata.LastTopology.Seen;
import dev.forkline.coordinator.peers.Peers;
import dev.forkline.coordinator.placement.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks every coordinator for its {@link LastTopology}, after the metadata group has lost entries.
 * That must end before any shard serves: one that went on by the old count would take ids that
 * another shard holds. One thread calls it.
 */
final class Recall {
  /** Time to be dialled, for a coordinator that runs but is not heard yet. */
  static final long ABSENT_MILLIS = 5_000;

  /** For one that is heard. A node of an older release never answers. */
  static final long SILENT_MILLIS = 20_000;

  private final Peers peers;
  private final LongSupplier monotonicMillis;
  private final long began;
  private final Map<String, CompletableFuture<LastTopology.Told>> asked = new HashMap<>();
  private @Nullable Seen latest;

  Recall(Peers peers, LongSupplier monotonicMillis) {
    this.peers = peers;
    this.monotonicMillis = monotonicMillis;
    began = monotonicMillis.getAsLong();
  }

  /** Asks those that have not answered. Returns whether there is nobody left to wait for. */
  boolean askFor(Metadata left) {
    List<String> live = peers.live();
    asked.values().removeIf(CompletableFuture::isCompletedExceptionally);
    for (String id : live) {
      asked.computeIfAbsent(
          id, _ -> peers.ask(id, LastTopology.QUESTION, new LastTopology.Asked(), SILENT_MILLIS));
    }

    Seen best = Seen.in(left);
    Set<String> answered = new TreeSet<>();
    for (var question : asked.entrySet()) {
      if (question.getValue().state() == CompletableFuture.State.SUCCESS) {
        answered.add(question.getKey());
        Seen seen = question.getValue().resultNow().seen();
        best = seen != null && seen.follows(best) ? seen : best;
      }
    }
    latest = best;

    long waited = monotonicMillis.getAsLong() - began;
    return (waited >= SILENT_MILLIS || answered.containsAll(live))
        && (waited >= ABSENT_MILLIS || answered.containsAll(best.topology().staying()));
  }

  /** The latest that anybody has, the group included; null before the first question. */
  @Nullable Topology latest() {
    return latest == null ? null : latest.topology();
  }
}
