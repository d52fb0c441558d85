package dev.forkline.core.shard.reads;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.shard.copies.CopyInquiry;
import dev.forkline.core.shard.copies.CopyInquiry.Verdict;
import dev.forkline.core.shard.term.Backoff;
import dev.forkline.core.shard.term.Pause;
import dev.forkline.core.state.RequestPause.Origin;
import dev.forkline.runbook.tool.CallLimits;
import org.jspecify.annotations.Nullable;

/**
 * The failures that would end one read, which its tool may have given only for a copy of its
 * request. Nothing is sent while one is judged, and none of that time is charged. Nor does one
 * stand before the {@link SuspectCharges} for earlier ones do.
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
  private boolean isOwn;
  private long heldSince;
  private long givenBackBefore;

  SuspectFailures(
      WorkflowReads reads, ReadRetries retries, CopyInquiry inquiry, long patientUntil) {
    this.reads = reads;
    this.retries = retries;
    this.inquiry = inquiry;
    this.patientUntil = patientUntil;
  }

  /** With {@code isOwn} no copy can have caused it, and only the earlier ones are in question. */
  void hold(
      ReadAttempt attempt,
      Outcome outcome,
      String asError,
      CallLimits limits,
      boolean isOwn,
      long now) {
    givenBackBefore = isHolding() ? givenBackBefore : retries.givenBackMillis();
    this.isOwn = isOwn;
    heldSince = isHolding() ? heldSince : now;
    failed = attempt;
    error = asError;
    pause = Pause.in(outcome);
    isRejection = !isOwn && outcome instanceof Outcome.Rejected;
    if (!isOwn) {
      var version = attempt.call.version();
      inquiry.ask(attempt.copy, attempt.sentAt, outcome, version, limits, attempt.freshFrom());
    }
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
    Verdict verdict = verdict(now);
    if (verdict instanceof Verdict.Wait) {
      reads.wakeAt(Math.min(patientUntil, now + Backoff.RECHECK_MILLIS));
      return null;
    }
    failed = null;
    boolean hasMoreTime = retries.givenBackMillis() > givenBackBefore;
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

  private Verdict verdict(long now) {
    if (now >= patientUntil) {
      return new Verdict.Stands();
    }
    if (!isRejection && retries.awaitsCharges(now)) {
      return new Verdict.Wait();
    }
    return isOwn ? new Verdict.Stands() : inquiry.judge();
  }

  void close() {
    failed = null;
    inquiry.close();
  }
}
