package dev.forkline.core.guard.servers;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/**
 * What a server, or one path on it, has shown of how many calls it can take at once.
 *
 * @param size the load up to which it has answered in its usual time
 * @param bent whether it has been seen to slow down above that
 * @param brim the load at which calls have failed, or 0
 * @param brimUntil when that is forgotten
 */
@Since(Formats.SECOND)
public record Capacity(double size, boolean bent, int brim, long brimUntil) {
  static final Capacity UNKNOWN = new Capacity(1, false, 0, 0);

  static final int FIRST_WINDOW = 4;

  /** How far guesses may pass the size, which is the only way to learn of more. */
  private static final double STEP = 1.25;

  private static final double STEP_PAST_BEND = 1.1;

  /** What the step past a bend is in the rounds that show whether less load is quicker. */
  private static final double EASED = 0.8;

  /** In roots of the brim, which is how far the number of open calls swings by chance. */
  private static final double RESERVE = 1;

  static Capacity of(Bend bend, Brim brim, long now) {
    return new Capacity(bend.size(), bend.isSeen(), brim.load(now), brim.until());
  }

  /** A guess may start while fewer calls than this are open. */
  int window(boolean easing) {
    double window =
        bent ? (easing ? EASED : STEP_PAST_BEND) * size : Math.max(FIRST_WINDOW, STEP * size);
    return (int) Math.min(Math.ceil(window), belowBrim());
  }

  private double belowBrim() {
    return brim == 0 ? Double.MAX_VALUE : brim - 1 - RESERVE * Math.sqrt(brim);
  }

  /** The load at which it has been seen to be full, or 0. */
  int limit() {
    int bend = bent ? (int) Math.round(size) : 0;
    return brim == 0 || (bent && bend < brim) ? bend : Math.max(1, brim - 1);
  }

  Capacity withoutBrim() {
    return new Capacity(size, bent, 0, 0);
  }

  Capacity atLeast(double shown) {
    return new Capacity(Math.max(size, shown), bent, brim, brimUntil);
  }
}
