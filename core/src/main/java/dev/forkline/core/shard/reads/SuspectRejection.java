package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.runbook.CallLimits;
import dev.forkline.runbook.Step;
import org.jspecify.annotations.Nullable;

/**
 * A rejection that may be only for one of its {@link RequestCopies}. It is judged once those have
 * ended, and nothing is sent meanwhile.
 */
final class SuspectRejection {
  enum Verdict {
    WAIT,
    SEND_AGAIN,

    /** The step has waited for as long as it may, and a copy is still open. */
    OUTLASTED,

    STANDS
  }

  private final WorkflowReads reads;
  private final ReadAttempt rejected;
  private final Outcome.Rejected outcome;
  private @Nullable ReadAttempt awaited;

  SuspectRejection(WorkflowReads reads, ReadAttempt rejected, Outcome.Rejected outcome) {
    this.reads = reads;
    this.rejected = rejected;
    this.outcome = outcome;
  }

  ReadResult result() {
    return ReadResult.of(rejected, null, outcome.reason());
  }

  /** The attempt, as the one that the serial run would have waited for in vain until now. */
  ReadAttempt asTimedOut(long now) {
    rejected.tookMillis = now - rejected.sentAt;
    return rejected;
  }

  Verdict judge(Step step, CallLimits limits, long now) {
    if (rejected.sentAt < rejected.call.freshFrom()) {
      return Verdict.SEND_AGAIN;
    }
    ReadAttempt copy = reads.openCopyOf(rejected.call);
    if (copy == null) {
      boolean excused =
          (awaited != null && awaited.lost)
              || (rejected.visit != null
                  && rejected.visit.isExcused(rejected.call, outcome.conflict()));
      return excused ? Verdict.SEND_AGAIN : Verdict.STANDS;
    }
    awaited = copy;
    long until = rejected.call.isInTurn() ? patientUntil(copy, step, limits) : Alarms.NEVER;
    if (now >= until) {
      return Verdict.OUTLASTED;
    }
    reads.wakeAt(Math.min(until, now + Backoff.RECHECK_MILLIS)); // An unwanted copy wakes nobody.
    return Verdict.WAIT;
  }

  /** Only a step that the workflow can do without gains by giving up before a deadline. */
  private long patientUntil(ReadAttempt copy, Step step, CallLimits limits) {
    long from = Math.max(rejected.repliedAt, reads.turnAt());
    long timedOutAt =
        limits.stopsWaitingFirst()
            ? Math.max(from, copy.sentAt) + limits.timeoutMillis()
            : Alarms.NEVER;
    return step.continuesOnError() || step.continuesPerItem()
        ? Math.min(timedOutAt, reads.patientUntil(from))
        : timedOutAt;
  }
}
