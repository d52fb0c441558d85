package dev.forkline.core.state;

import dev.forkline.core.state.WriteAttempt.Caveat;
import dev.forkline.core.state.WriteAttempt.Result;
import dev.forkline.core.state.WriteAttempt.Witness;
import org.jspecify.annotations.Nullable;

/**
 * What the records of older formats mean today. They are never rewritten, since a log or a backup
 * of any release may be opened, so each is translated as it is read. The texts here are those that
 * were stored, whatever today's messages say, and count only where a record has no component for
 * the fact.
 */
public final class Migrations {
  public static final String UNRECORDED = "; its next step may have made writes that are not shown";
  public static final String NOT_SENT = "its worker did not send it";

  private Migrations() {}

  /**
   * Formats 1 to 5 store flags in place of a write's attempts, and no other code reads those. This
   * list leads to the same decisions. It has one entry for all that have ended, and then those that
   * are open.
   */
  static WriteAttempts attemptsOf(Write.State state) {
    if (state.attempts() == 0 && !(state.stage() instanceof Write.Stage.Applied)) {
      return WriteAttempts.NONE;
    }
    boolean unsent = state.stage() instanceof Write.Stage.Due due && followsAnUnsent(due);
    boolean first = state.attempts() == 1 || state.firstToLeave() != null;
    boolean noneLeft = state.firstAt() == 0 || (first && (unsent || !state.senders().isEmpty()));
    Result result =
        state.stage() instanceof Write.Stage.Applied
            ? Result.APPLIED
            : state.maybeApplied()
                ? Result.UNKNOWN
                : noneLeft ? Result.NOT_SENT : Result.NOT_APPLIED;
    WriteAttempt ended =
        WriteAttempt.withoutIntent(result, Witness.OLDER_LOG)
            .with(state.doubted() ? Caveat.DOUBTED : Caveat.NONE)
            .with(
                state.resolved() != null && state.resolved().forced() ? Caveat.FORCED : Caveat.NONE)
            .with(state.answeredLate() != null ? Caveat.TIMED_OUT : Caveat.NONE);
    WriteAttempts attempts = WriteAttempts.NONE.plus(ended);
    for (Write.Intent sender : state.senders()) {
      attempts = attempts.plus(WriteAttempt.released(sender, state.firstAt()));
    }
    return attempts;
  }

  private static boolean followsAnUnsent(Write.Stage.Due due) {
    Boolean unsent = due.unsent();
    return unsent != null ? unsent : due.reason().equals(NOT_SENT);
  }

  /** This and the next two give the flags back, for release 0.3 to read. */
  public static boolean maybeApplied(WriteAttempts attempts) {
    return attempts.any(attempt -> attempt.result() == Result.UNKNOWN);
  }

  public static @Nullable Boolean answeredLate(WriteAttempts attempts) {
    return attempts.any(attempt -> attempt.caveat() == Caveat.TIMED_OUT) ? true : null;
  }

  /** Release 0.3 reads it only while the latest attempt is open, or was not sent. */
  public static @Nullable Boolean firstToLeave(WriteAttempts attempts, int count) {
    boolean first =
        count > 1
            && (attempts.any(WriteAttempt::isOpen)
                ? attempts.noEarlierHasLeft()
                : attempts.noneHasLeft());
    return first ? true : null;
  }

  /**
   * A moment after which no attempt was released, for a write of format 1 or 2. Those date each
   * attempt in {@code firstAt}, or resend it within the tool's window from then, unless a doubt
   * about the one before was lifted. That takes a resolve, or a report after a silence. The report
   * is one move more than the two of each attempt and that of a halt.
   *
   * @return {@link Long#MAX_VALUE} if the state does not tell
   */
  public static long sentBy(Write.State state, long windowMillis) {
    boolean lifted =
        state.resolved() != null
            || state.revision() > 2 * state.attempts() + (state.halted() ? 1 : 0);
    if (state.firstAt() == 0 || (state.attempts() > 1 && lifted)) {
      return Long.MAX_VALUE;
    }
    return state.attempts() == 1 ? state.firstAt() : state.firstAt() + windowMillis;
  }

  /** Before format 6, only its reason tells that a rejection had the status 422. */
  public static boolean saysUnprocessable(String reason) {
    return reason.startsWith("HTTP 422");
  }

  /** Whether the error of an older ending says that a resume could repeat a write. */
  static boolean saysUnrecorded(@Nullable String error) {
    return error != null && error.endsWith(UNRECORDED);
  }

  /** Whether it has the rules of release 0.1: those of formats 1 and 2, which stored none. */
  public static boolean hasFirstRules(Submission workflow) {
    return workflow.rules() == null;
  }

  public static boolean hasFirstRules(Write.Order write) {
    return write.rules() == null;
  }

  /** Release 0.1 carried on from a stopped {@code for_each}, and dropped its list of items. */
  public static boolean wasCutShort(Submission workflow, StepRecord step) {
    return hasFirstRules(workflow)
        && step.error() != null
        && step.error().endsWith(" items: it was stopped");
  }

  /** An end of the third format may be as early as the firing's start. */
  public static long lastSeenBy(Firing ended, long end) {
    return ended.endsAt() == null ? Math.max(end, ended.lastHeardAt()) : end;
  }
}
