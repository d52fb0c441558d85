package dev.forkline.core.worker;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.ToWorker;
import dev.forkline.core.state.CallId;

/** What happens to a worker. */
public sealed interface WorkerEvent {
  /** A leader's message has come from the coordinator with this id. */
  record Ordered(String coordinator, ToWorker message) implements WorkerEvent {}

  /**
   * A large order has come. It has waited for room, so later ones may have overtaken it, but it can
   * never come twice.
   */
  record OrderedLate(String coordinator, ToWorker read) implements WorkerEvent {}

  /** A call waits for room, so the time until {@link WaitEnded} is not its tool's. */
  record WaitBegan(CallId call) implements WorkerEvent {}

  /** Also due for each large {@code ReadEnded} that was told, once it has left or been dropped. */
  record WaitEnded(CallId call) implements WorkerEvent {}

  /** A job's request or a later page has got a {@code Retry-After}, and its read stays open. */
  record AskedToWait(CallId call, long millis) implements WorkerEvent {}

  /** The worker itself has just stood still for so long, which is no open call's time. */
  record Stalled(long millis) implements WorkerEvent {}

  /**
   * A call has ended. A write that timed out, and was not asked for {@code wantsTimes}, may end
   * again, with a success, up to {@link WorkerState#LATE_REPLY_MILLIS} later.
   */
  record CallEnded(CallId call, Outcome outcome) implements WorkerEvent {}

  /** A write's first bytes have left, so its tool's time runs. */
  record WriteLeft(CallId call) implements WorkerEvent {}

  /** A write has used up its time-out, but bytes of it may leave until it ends. */
  record WriteOverdue(CallId call, long timeoutMillis) implements WorkerEvent {}

  /**
   * A write has ended unknown, but a process that its worker must spare may still be making it. Its
   * {@link CallEnded} comes only once that has gone, which may be never.
   */
  record WriteOutlived(CallId call, long timeoutMillis, String reason) implements WorkerEvent {}

  /** The coordinators are those of another cluster, whose terms and calls are counted afresh. */
  record ClusterChanged() implements WorkerEvent {}

  /** Due at {@link WorkerState#nextWakeAt}, and harmless at any other time. */
  record TimePassed() implements WorkerEvent {}

  /** A read that was told to {@link WorkerEffect.FindPlace find a place} has it, and waits. */
  record FoundPlace(CallId call) implements WorkerEvent {}

  /**
   * A pool's worker has a new link, or none.
   *
   * @param vouched whether it has one whose gateway keeps {@link OwedReports}
   */
  record LineChanged(boolean vouched) implements WorkerEvent {}

  /** Due on a pool's link for each {@code ReadEnded} or {@code WriteEnded}, once it has left. */
  record ReportLeft(CallId call) implements WorkerEvent {}

  /** The worker is to start no more calls. */
  record DrainBegan() implements WorkerEvent {}
}
