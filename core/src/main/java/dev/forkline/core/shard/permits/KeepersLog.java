package dev.forkline.core.shard.permits;

import dev.forkline.core.guard.SeatLog;
import dev.forkline.core.guard.ToolId;
import dev.forkline.core.shard.Event;
import dev.forkline.core.shard.term.Context;
import dev.forkline.core.shard.term.PendingFacts;
import dev.forkline.core.state.Fact;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Lends a leader's journal to its node's guard, which runs on other threads. */
public final class KeepersLog implements SeatLog {
  /** By then no node can still hold a token of the keeper that logged it. */
  private static final long OBSOLETE_MILLIS = 60_000;

  private static final int BUCKET_BYTES = 80;

  private final Context context;
  private final Map<ToolId, Map<String, Long>> refills = new ConcurrentHashMap<>();
  private final Queue<Runnable> asked = new ConcurrentLinkedQueue<>();

  public KeepersLog(Context context) {
    this.context = context;
    for (Fact.Refills logged : context.store.refills()) {
      var tool = new ToolId(logged.namespace(), logged.tool());
      var fullAt = new TreeMap<>(logged.fullAt());
      fullAt.replaceAll((_, at) -> at + context.seat.skewMillis());
      if (fullAt.values().stream().allMatch(at -> at < context.now() - OBSOLETE_MILLIS)) {
        log(tool, Map.of());
      } else {
        refills.put(tool, fullAt);
      }
    }
  }

  @Override
  public Map<String, Long> refills(ToolId tool) {
    return refills.getOrDefault(tool, Map.of());
  }

  @Override
  public void afterRound(Runnable then) {
    ask(() -> context.pendingFacts.then(PendingFacts.SHARD, then));
  }

  @Override
  public void record(ToolId tool, Map<String, Long> fullAt, Runnable then) {
    refills.compute(tool, (_, _) -> fullAt.isEmpty() ? null : fullAt);
    ask(
        () -> {
          log(tool, fullAt);
          context.pendingFacts.then(PendingFacts.SHARD, then);
        });
  }

  private void ask(Runnable chore) {
    asked.add(chore);
    context.node.post().accept(new Event.GuardAsked());
  }

  /** On the leader's thread. */
  public void serve() {
    for (Runnable chore = asked.poll(); chore != null; chore = asked.poll()) {
      chore.run();
    }
  }

  private void log(ToolId tool, Map<String, Long> fullAt) {

    var fact = new Fact.Refills(tool.namespace(), tool.name(), fullAt);
    context.pendingFacts.record(
        PendingFacts.SHARD, tool, fact, (long) BUCKET_BYTES * fullAt.size());
  }
}
