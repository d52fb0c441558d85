package dev.forkline.core.state;

import dev.forkline.core.state.WriteAttempt.Caveat;
import dev.forkline.core.state.WriteAttempt.Result;
import dev.forkline.core.state.WriteAttempt.Witness;
import org.jspecify.annotations.Nullable;

/**
 * Formats 1 to 5 store flags in place of a write's attempts. This is the way from the flags to a
 * list that leads to the same decisions, and back. No other code reads the flags.
 */
public final class OlderWrites {
  private OlderWrites() {}

  /** One entry for all that have ended, and then those that are open. */
  public static WriteAttempts attemptsOf(Write.State state) {
    if (state.attempts() == 0 && !(state.stage() instanceof Write.Stage.Applied)) {
      return WriteAttempts.NONE;
    }
    boolean unsent = state.stage() instanceof Write.Stage.Due due && due.followsAnUnsent();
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
}
