package dev.forkline.core.guard;

/**
 * How far guesses may fill a tool that has been seen to be full. The only way to learn that it has
 * grown is to go past that point, which delays real calls, so each vain try lengthens the wait for
 * the next.
 */
final class Ceiling {
  /** The share of the found limit that is used. The limit is an estimate, and may be too high. */
  private static final double MARGIN = 0.97;

  private static final long FIRST_HOLD_MILLIS = 20_000;
  private static final long LONGEST_HOLD_MILLIS = 900_000;

  /**
   * A vain try delays calls for a few times their own length, so a slow tool is tried less often.
   */
  private static final int HOLD_CALLS = 100;

  /** After the hold, the ceiling rises by this share in the time that a queue takes to show. */
  private static final double GROWTH = 0.05;

  /** A limit is forgotten once the ceiling is this far past it, or it has not been met for long. */
  private static final double OUTGROWN = 1.5;

  private static final long FORGET_MILLIS = 900_000;

  /** Estimates this close in time are of one event, and are averaged. */
  private static final long SAME_EVENT_MILLIS = 3_000;

  private double limit;
  private long fullAt;
  private long holdMillis = FIRST_HOLD_MILLIS;
  private double steps;
  private long pressedAt;
  private long metAt;

  /** A limit of 0 is none. */
  Ceiling(double limit, long now) {
    this.limit = limit;
    fullAt = now;
    metAt = now;
  }

  Ceiling copy() {
    var copy = new Ceiling(limit, fullAt);
    copy.holdMillis = holdMillis;
    copy.metAt = metAt;
    return copy;
  }

  void full(double estimate, double callMillis, long now) {
    if (steps > 0) {
      boolean same = Math.abs(estimate / limit - 1) < 0.1;
      long longer = Math.max(3 * holdMillis, (long) (HOLD_CALLS * (callMillis + 500)));
      holdMillis = same ? Math.min(longer, LONGEST_HOLD_MILLIS) : FIRST_HOLD_MILLIS;
    }

    boolean again = limit > 0 && now - fullAt < SAME_EVENT_MILLIS;
    limit = Math.max(1, again ? 0.7 * limit + 0.3 * estimate : estimate);
    fullAt = now;
    metAt = now;
    steps = 0;
  }

  /** It has turned a guess away. It rises only then, or it would be gone before the next burst. */
  void pressed(double callMillis, long now) {
    metAt = now;
    if (limit > 0 && now - fullAt > holdMillis) {
      steps += Math.min(now - pressedAt, 2 * Pacing.BUSY_MILLIS) / (callMillis + 1_000);
      pressedAt = now;
    }
  }

  /** The found limit, or 0. */
  double limit(long now) {
    if (rise() > OUTGROWN || now - metAt > FORGET_MILLIS) {
      limit = 0;
      steps = 0;
      holdMillis = FIRST_HOLD_MILLIS;
    }
    return limit;
  }

  /** Whether the tool surely has room with so many calls open. */
  boolean isRoomy(double open, long now) {
    return limit(now) == 0 || open < limit * MARGIN;
  }

  /** How many calls guesses may bring the tool up to. */
  int calls(long now) {
    return limit(now) == 0 ? Quota.UNLIMITED : (int) (limit * MARGIN * rise());
  }

  /** How many calls the tool is taken to hold. */
  int brim(long now) {
    return limit(now) == 0 ? Quota.UNLIMITED : (int) Math.max(1, limit * (1 + MARGIN) / 2 * rise());
  }

  private double rise() {
    return 1 + GROWTH * steps;
  }
}
