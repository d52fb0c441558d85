package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.speculation.Planner.HedgeWatcher;

/** An attempt and its hedge. Only when the slower has ended too is it known what hedging saved. */
final class HedgedPair {
  private final ReadAttempt first;
  private final ReadAttempt hedge;
  private final HedgeWatcher watcher;
  private int ended;
  private boolean hedgeAnswered;

  private HedgedPair(ReadAttempt first, ReadAttempt hedge, HedgeWatcher watcher) {
    this.first = first;
    this.hedge = hedge;
    this.watcher = watcher;
  }

  static void watch(ReadAttempt first, ReadAttempt hedge, HedgeWatcher watcher) {
    var pair = new HedgedPair(first, hedge, watcher);
    first.pair = pair;
    hedge.pair = pair;
    watcher.started();
  }

  void onEnded(ReadAttempt attempt, Outcome outcome) {
    hedgeAnswered |= attempt.equals(hedge) && outcome instanceof Outcome.Succeeded;
    if (!(outcome instanceof Outcome.NotSent) && ++ended == 2) {
      watcher.ended(first.tookMillis, hedge.tookMillis, hedgeAnswered);
    }
  }
}
