package dev.forkline.core.shard.turns;

import dev.forkline.core.state.Phase;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;

/** A {@code wait} step. Its end is logged, so a new leader does not start it over. */
final class WaitTurn implements Turn {
  private final TurnHost host;
  private final StepRecorder entry;
  private final Phase.Sleeping phase;
  private final long endsAt;

  WaitTurn(TurnHost host, StepRecorder entry, Demand.Wait demand) {
    this.host = host;
    long until = entry.turnAt() + demand.millis();
    phase =
        host.progress().phase() instanceof Phase.Sleeping logged
            ? logged
            : new Phase.Sleeping(
                entry.step().id(), entry.turnAt(), until, host.prefix().deadlineBefore(until));
    endsAt = entry.context().endOf(phase.since(), phase.until());
    this.entry = entry.since(phase.since());
  }

  @Override
  public Nature nature() {
    return Nature.AWAITS_TIME;
  }

  @Override
  public Verdict poll() {
    if (entry.context().now() < endsAt) {
      host.wakeAt(endsAt);
      return new Verdict.Pending(phase);
    }
    return new Verdict.Confirmed(entry.completed(null, Json.NULL, entry.timing()));
  }
}
