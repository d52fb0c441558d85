package dev.forkline.core.shard.turns;

import dev.forkline.core.state.Doubt;
import dev.forkline.core.state.StepRecord;
import dev.forkline.core.state.WorkerId;
import dev.forkline.runbook.Demand;
import dev.forkline.runbook.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The place of a write that has its turn to itself. */
record SolePlace(TurnHost host, KeptCalls calls, int item) implements WritePlace {
  @Override
  public @Nullable Json args() {
    Demand.Calls demand = calls.take();
    return demand == null ? null : demand.items().get(item).args();
  }

  @Override
  public long turnCameAt() {
    List<StepRecord> items = host.progress().items();
    return items.isEmpty() ? host.prefix().confirmedAt() : items.getLast().timing().confirmedAt();
  }

  @Override
  public @Nullable Doubt shownDoubt() {
    return host.progress().doubt();
  }

  @Override
  public @Nullable Long keyWaitedSince() {
    return host.progressLog().keyWaitedSince();
  }

  @Override
  public void noteKeyWait(@Nullable Long since) {
    host.progressLog().noteKeyWait(since);
  }

  @Override
  public boolean isCleared() {
    return host.isCleared();
  }

  @Override
  public @Nullable WorkerId preferredWorker() {
    return host.warmWorker();
  }
}
