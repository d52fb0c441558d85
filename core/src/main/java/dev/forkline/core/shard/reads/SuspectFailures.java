package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.copies.CopyInquiry;
import dev.forkline.core.shard.copies.CopyInquiry.Verdict;
import dev.forkline.core.shard.term.Alarms;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.state.RequestPause.Origin;
import dev.forkline.runbook.CallLimits;
import org.jspecify.annotations.Nullable;

/**
 * The failures that would end one read, which its tool may have given only for a copy of its
 * request. Nothing is sent while one is judged, and none of that time is charged. The time for
 * which copies ran beside its earlier failures is given back.
 */
final class SuspectFailures {
  private static final long LOOK_FOR_A_VIEW_MILLIS = 50;

  private final WorkflowReads reads;
  private final ReadRetries retries;
  private final CopyInquiry inquiry;

  /** When the first failure stands whatever has caused it, so that later steps have their time. */
  private final long patientUntil;

  private @Nullable ReadAttempt failed;
  private @Nullable Pause pause;
  private String error = "";
  private boolean isRejection;
  private long heldSince;

  SuspectFailures(
      WorkflowReads reads, ReadRetries retries, CopyInquiry inquiry, boolean optional, long now) {
    this.reads = reads;
    this.retries = retries;
    this.inquiry = inquiry;
    patientUntil = optional ? reads.patientUntil(now) : Alarms.NEVER;
  }

  /** See {@link CopyInquiry#ask} for {@code isOwn}. */
  void hold(
      ReadAttempt attempt,
      Outcome outcome,
      String asError,
      CallLimits limits,
      boolean isOwn,
      long now) {
    heldSince = isHolding() ? heldSince : now;
    failed = attempt;
    error = asError;
    pause = Pause.in(outcome);
    isRejection = !isOwn && outcome instanceof Outcome.Rejected;
    var version = attempt.call.version();
    // When its barrier was committed is not kept, and its turn came no sooner.
    long freshFrom = version.after() < 0 ? attempt.call.freshFrom() : reads.turnAt();
    freshFrom = Math.min(freshFrom, attempt.sentAt); // An early attempt is no copy of itself.
    inquiry.ask(
        attempt.copy,
        attempt.sentAt,
        outcome,
        version,
        limits,
        freshFrom,
        retries.unsettled(),
        isOwn);
  }

  boolean isHolding() {
    return failed != null;
  }

  /** The failure, once it stands. If it is no longer held without that, the read goes again. */
  @Nullable ReadResult judge(long now) {
    ReadAttempt attempt = failed;
    if (attempt == null) {
      return null;
    }
    if (!isRejection && now < patientUntil && attempt.isUnjudged()) {
      reads.wakeAt(Math.min(patientUntil, now + LOOK_FOR_A_VIEW_MILLIS));
      return null;
    }
    Verdict verdict = now >= patientUntil ? new Verdict.Stands() : inquiry.judge();
    if (verdict instanceof Verdict.Wait) {
      reads.wakeAt(Math.min(patientUntil, now + Backoff.RECHECK_MILLIS));
      return null;
    }
    failed = null;
    boolean hasMoreTime = retries.settle(Math.min(inquiry.copyMillis(), patientUntil - now));
    if (verdict instanceof Verdict.SendAgain(long by)) {
      // A lost copy may end at any moment, so no pause takes much of the time to a deadline.
      long latest = Math.min(Math.min(by, patientUntil), reads.patientUntil(now));
      retries.metACopy(attempt.id, heldSince, latest, now);
      reads.pauses.excuse(attempt.call.version(), attempt.call.tool());
      return null;
    }
    if (!isRejection && retries.spares(attempt, 1, pause, attempt.call.spareMillis(), now)) {
      inquiry.noteResend(); // Only now has the gate heard that extra calls had filled its server.
      return null;
    }
    if (pause != null && !attempt.wasCrowdedOut()) {
      attempt.call.notePause(attempt, pause, Origin.SERIAL); // For equal items, and a new leader.
    }
    if (hasMoreTime && !isRejection && retries.resumes(attempt, pause, heldSince, now)) {
      inquiry.noteResend(); // This failure is true, but no longer its last.
      return null;
    }
    return ReadResult.of(attempt, null, error);
  }

  void close() {
    failed = null;
    inquiry.close();
  }
}
