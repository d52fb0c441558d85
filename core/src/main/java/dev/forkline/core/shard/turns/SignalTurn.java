package dev.forkline.core.shard.turns;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.state.KeptSignal;
import dev.forkline.core.state.Phase;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;

/** A {@code signal} step. Its signal is in the workflow's progress, however early it came. */
final class SignalTurn implements Turn {
  private final TurnHost host;
  private final StepRecorder entry;
  private final Phase.Listening phase;
  private final long endsAt;

  SignalTurn(TurnHost host, StepRecorder entry, Demand.Listen demand) {
    this.host = host;
    long until =
        demand.timeoutMillis() == 0 ? Alarms.NEVER : entry.turnAt() + demand.timeoutMillis();
    phase =
        host.progress().phase() instanceof Phase.Listening logged
            ? logged
            : new Phase.Listening(
                entry.step().id(), entry.turnAt(), until, host.prefix().deadlineBefore(until));
    endsAt = entry.context().endOf(phase.since(), phase.until());
    this.entry = entry.since(phase.since());
  }

  @Override
  public Nature nature() {
    return Nature.AWAITS_WORD;
  }

  @Override
  public Verdict poll() {
    // One that was taken counts, even if the time-out's alarm is only late.
    KeptSignal signal = host.progress().signalFor(phase.step());
    if (signal != null) {
      Json body = host.prefix().stored().load(requireNonNull(signal.body()));
      return new Verdict.Confirmed(entry.completed(null, body, entry.timing()));
    }
    if (entry.context().now() >= endsAt) {
      return new Verdict.Confirmed(entry.failed(null, "no signal came in time", entry.timing()));
    }
    host.wakeAt(endsAt);
    return new Verdict.Pending(phase);
  }
}
