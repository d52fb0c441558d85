package dev.forkline.core.guard.servers;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * What a server, or one path on it, has shown of how many calls it can take at once.
 *
 * @param size the load up to which it has answered in its usual time
 * @param firmSize the load up to which that is beyond doubt
 * @param bent whether it has been seen to slow down above its size
 * @param brim the load at which calls have failed, or 0
 * @param brimUntil when that is forgotten
 */
@Since(Formats.SECOND)
public record Capacity(double size, double firmSize, boolean bent, int brim, long brimUntil) {
  static final Capacity UNKNOWN = new Capacity(1, 1, false, 0, 0);
  static final int FIRST_WINDOW = 4;

  /** How far guesses may pass the size, which is the only way to learn of more. */
  static final double STEP = 1.25;

  /** How far they may pass a bend, or any load at which a call has been answered. */
  static final double SMALL_STEP = 1.1;

  /** In roots of the brim, which is how far the number of open calls swings by chance. */
  private static final double RESERVE = 1;

  static Capacity of(LatencyKnee bend, FailureLoad brim, long now) {
    return new Capacity(bend.size(), bend.firmSize(), bend.isSeen(), brim.load(now), brim.until());
  }

  /** A guess may start while fewer calls than this are open. */
  int window(boolean easing) {
    double window =
        bent
            ? size * (easing ? 1 / STEP : SMALL_STEP)
            : Math.max(FIRST_WINDOW, Math.max(STEP * size, 2 * firmSize));
    return (int) Math.min(Math.ceil(window), belowBrim());
  }

  /** The window that failures alone allow. */
  int belowBrim() {
    return brim == 0 ? Integer.MAX_VALUE : (int) (brim - 1 - RESERVE * Math.sqrt(brim));
  }

  /** The same for a needed call that is sent again. The reserve is kept for needed calls. */
  int windowForRescue() {
    return brim > 0 && !bent ? brim - 1 : window(false);
  }

  /** The load at which it has been seen to be full, or 0. */
  int limit() {
    int bend = bent ? (int) Math.round(size) : 0;
    return brim == 0 || (bent && bend < brim) ? bend : Math.max(1, brim - 1);
  }

  /** At a server that drops calls, the wait for those looks like a queue. Its bend is its brim. */
  Capacity ofDropping() {
    int bend = Math.max(FIRST_WINDOW, (int) size);
    return bent
        ? new Capacity(size, firmSize, false, brim == 0 ? bend : Math.min(brim, bend), brimUntil)
        : this;
  }

  Capacity withoutBrim() {
    return new Capacity(size, firmSize, bent, 0, 0);
  }

  Capacity withBend(LatencyKnee bend) {
    return new Capacity(bend.size(), bend.firmSize(), bend.isSeen(), brim, brimUntil);
  }
}
