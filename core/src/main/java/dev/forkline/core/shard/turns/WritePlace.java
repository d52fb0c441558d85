package dev.forkline.core.shard.turns;

import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Json;
import org.jspecify.annotations.Nullable;

/** Where a {@link StepWrite} stands in its turn, and what the turn's log keeps for it. */
interface WritePlace {
  /** Null if the workflow must ask again when it is woken. */
  @Nullable Json args();

  /** When it could first have left, under whichever leader. */
  long turnCameAt();

  /** With its attempt as the write itself counts it. */
  @Nullable Doubt shownDoubt();

  /** When it began to wait for its key, if the log says. */
  @Nullable Long keyWaitedSince();

  void noteKeyWait(@Nullable Long since);

  /** False if the cluster of a backup may have made it. */
  boolean isCleared();

  @Nullable WorkerId preferredWorker();
}
