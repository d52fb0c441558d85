package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.CopyMessage.Failure;
import dev.forkline.core.protocol.CopyMessage.Reason;
import org.jspecify.annotations.Nullable;

/** One attempt at a read, as a copy of all others with its request. */
public final class Copy {
  final long request;
  final int workflow;
  final long sentAt;
  final long timeoutMillis;
  Reason reason;

  /** How many attempts its leader had opened before it, and seen end. */
  long openedBefore;

  long endedBefore;

  /** Set once its worker is out of touch, so that nobody may hear of its end. */
  long lostUntil;

  /** The other open ones with its request. */
  @Nullable Copy older;

  @Nullable Copy newer;

  Copy(long request, int workflow, Reason reason, long sentAt, long timeoutMillis) {
    this.request = request;
    this.workflow = workflow;
    this.reason = reason;
    this.sentAt = sentAt;
    this.timeoutMillis = timeoutMillis;
  }

  /** Its worker may have sent it as late as this. */
  public void lose(long now) {
    lostUntil = now + timeoutMillis;
    reason = Reason.EXTRA;
  }

  /** A serial run never has two of its own attempts open, so those count. */
  static boolean counts(int workflow, int distance, Failure failure) {
    boolean own = workflow == failure.workflow() && !failure.extraOnly();
    return own || distance >= distanceOf(failure.least());
  }

  /** From the serial run. */
  static int distanceOf(Reason reason) {
    return switch (reason) {
      case IN_TURN -> 0;
      case RESEND -> 1;
      case EXTRA -> 2;
    };
  }
}
