package dev.forkline.core;

/** Checks on our own logic. They are always on, and the shell stops the node when one fails. */
public final class Invariants {
  private Invariants() {}

  /** Throws unless {@code holds}. The subject must never hold a guessed value: it is logged. */
  public static void invariant(boolean holds, String rule, Object subject) {
    if (!holds) {
      throw new IllegalStateException(rule + ": " + subject);
    }
  }
}
