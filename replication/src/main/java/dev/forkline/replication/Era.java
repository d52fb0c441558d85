package dev.forkline.replication;

/**
 * A span of terms. A group that gives up what it may have committed goes on in a later one. So each
 * leader from then on can tell from its term, whatever has crashed since, that entries may be lost.
 */
public final class Era {
  /** More than any group's elections use. */
  private static final long TERMS = 1_000_000_000;

  private Era() {}

  /** A group begins in era 0. */
  public static long of(long term) {
    return term / TERMS;
  }

  public static long firstTerm(long era) {
    return era * TERMS;
  }
}
