package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;

/** What a worker's shell must do. Each call that it starts must end in a {@code CallEnded}. */
public sealed interface WorkerEffect {
  /** Send this to the coordinator with this id, or drop it if there is no link. */
  record Tell(String coordinator, FromWorker message) implements WorkerEffect {}

  /** Send this to every coordinator that there is a link to. */
  record TellAll(FromWorker message) implements WorkerEffect {}

  /** Make this read, once. {@code deadline} is as for a write. */
  record MakeRead(ToolCall call, long deadline) implements WorkerEffect {}

  /** Make this read too, but once it has its connection or command, say so and wait. */
  record FindPlace(ToolCall call) implements WorkerEffect {}

  /**
   * Answers {@link WorkerEvent.FoundPlace}. If {@code deadline} has passed, the read is not sent.
   */
  record Proceed(CallId call, long deadline) implements WorkerEffect {}

  /** {@link WorkerState#nextWakeAt} will come so soon, and a step waits for that. */
  record WakeIn(long millis) implements WorkerEffect {}

  /**
   * This open read is no longer wanted. If it is a job, cancel that, and then end it with {@code
   * outcome}. Any other read is left to finish.
   */
  record StopJob(CallId call, Outcome outcome) implements WorkerEffect {}

  /**
   * Send this write, once. If the clock has passed {@code deadline} when its first byte is about to
   * leave, end it as {@code NotSent} instead.
   */
  record SendWrite(ToolCall call, long deadline) implements WorkerEffect {}

  /** Nobody wants this call's output any more, so it need not be read, kept or sent. */
  record Discard(CallId call) implements WorkerEffect {}

  /** Have a connection to this tool ready. */
  record Connect(Json tool) implements WorkerEffect {}
}
