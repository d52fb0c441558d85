package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * A {@code Retry-After} that a read has got. It holds no argument, since those may be guessed.
 *
 * @param request a digest of the arguments, and of what in the tool's definition makes the request
 * @param after the barrier that the refused attempt followed, or -1
 * @param endsFrom its earliest end, so that a slow report fails no step
 * @param endsBy its latest end
 * @param reason what the tool said; empty for a guess, whose arguments that might repeat
 */
@Since(Formats.FOURTH)
public record RequestPause(
    int step, String request, int after, Origin origin, long endsFrom, long endsBy, String reason) {
  private static final int BYTES = 130;

  /** Whether a serial run would have met the refusal. */
  @Since(Formats.FOURTH)
  public enum Origin {
    /** It would. */
    SERIAL,
    /** Guesses or a copy may have caused it, or it came after its step had stopped waiting. */
    UNSURE,
    /** No serial run would have made the attempt. */
    EXTRA
  }

  /** The same by a clock that may be this far off. */
  public RequestPause widenedBy(long skewMillis) {
    return new RequestPause(
        step, request, after, origin, endsFrom - skewMillis, endsBy + skewMillis, reason);
  }

  /** The same, as if its attempt had followed another barrier. */
  public RequestPause following(int barrier) {
    return new RequestPause(step, request, barrier, origin, endsFrom, endsBy, reason);
  }

  /** About its size in the log. */
  public long bytes() {
    return (long) BYTES + reason.length();
  }
}
