package dev.forkline.core.speculation;

import org.jspecify.annotations.Nullable;

/**
 * How far one topic's answers stay with the {@link LatestReplies latest reply}, beyond what the
 * predictor foresees. With a persistence of p, the answer is that reply's with odds p, and is
 * otherwise as the predictor says. Thread-safe.
 */
final class ReplyStickiness {
  /** Replies are judged in classes, by which of these ages they have passed. */
  private static final long[] AGES_MILLIS = {15_000, 120_000, 900_000};

  /** Each class covers about this many replies. */
  private static final int MEMORY = 400;

  /** Below this, a reply would change no plan. */
  private static final double LEAST = 0.05;

  // By class: how often the reply held beyond its odds, and how often it could have.
  private final double[] held = new double[AGES_MILLIS.length + 1];
  private final double[] room = new double[held.length];
  private volatile boolean matters = true;

  /** That of all its namespace's topics together, from which it starts. Null for that one. */
  private final @Nullable ReplyStickiness usual;

  ReplyStickiness(@Nullable ReplyStickiness usual) {
    this.usual = usual;
  }

  static int classOf(long ageMillis) {
    int passed = 0;
    while (passed < AGES_MILLIS.length && ageMillis > AGES_MILLIS[passed]) {
      passed++;
    }
    return passed;
  }

  /** Whether replies of some age are worth looking up, or may yet prove so. */
  boolean matters() {
    return matters;
  }

  /** It leaves out a standard error, so that chance alone moves no guess. */
  synchronized double of(int age) {
    double assumed = usual == null ? 0.5 : usual.of(age);
    double proved = (held[age] + 2 * assumed - Math.sqrt(room[age]) / 2) / (room[age] + 2);
    return proved < LEAST ? 0 : proved;
  }

  /** The predictor gave a reply's value these odds, and the real answer has come. */
  synchronized void score(int age, double odds, boolean cameTrue) {
    if (usual != null) {
      usual.score(age, odds, cameTrue);
    }
    double kept = 1 - 1.0 / MEMORY;
    held[age] = held[age] * kept + (cameTrue ? 1 : 0) - odds;
    room[age] = room[age] * kept + 1 - odds;
    boolean any = false;
    for (int each = 0; each < room.length; each++) {
      any |= room[each] > 0 && of(each) > 0;
    }
    matters = any;
  }
}
