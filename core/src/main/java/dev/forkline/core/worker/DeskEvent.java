package dev.forkline.core.worker;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;

/** What happens to a worker. */
public sealed interface DeskEvent {
  /** A leader's message has come from the coordinator with this id. */
  record Ordered(String coordinator, ToWorker message) implements DeskEvent {}

  /**
   * A call has ended. A write that timed out may end again, with a success, up to {@link
   * Desk#LATE_REPLY_MILLIS} later.
   */
  record CallEnded(CallId call, Outcome outcome) implements DeskEvent {}

  /** Due at {@link Desk#nextWakeAt}, and harmless at any other time. */
  record TimePassed() implements DeskEvent {}

  /** The worker is to start no more calls. */
  record DrainBegan() implements DeskEvent {}
}
