package dev.forkline.core.worker;

import dev.forkline.core.protocol.FromWorker;
import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToolCall;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;

/** What a worker's shell must do. Each call that it starts must end in a {@code CallEnded}. */
public sealed interface DeskEffect {
  /** Send this to the coordinator with this id, or drop it if there is no link. */
  record Tell(String coordinator, FromWorker message) implements DeskEffect {}

  /** Send this to every coordinator that there is a link to. */
  record TellAll(FromWorker message) implements DeskEffect {}

  /** Make this read, once. {@code deadline} is as for a write. */
  record MakeRead(ToolCall call, long deadline) implements DeskEffect {}

  /**
   * This open read is no longer wanted. If it is a job, cancel that, and then end it with {@code
   * outcome}. Any other read is left to finish.
   */
  record StopJob(CallId call, Outcome outcome) implements DeskEffect {}

  /**
   * Send this write, once. If the clock has passed {@code deadline} when its first byte is about to
   * leave, end it as {@code NotSent} instead.
   */
  record SendWrite(ToolCall call, long deadline) implements DeskEffect {}

  /** Nobody wants this call's output any more, so it need not be read, kept or sent. */
  record Discard(CallId call) implements DeskEffect {}

  /** Have a connection to this tool ready. */
  record Connect(Json tool) implements DeskEffect {}
}
