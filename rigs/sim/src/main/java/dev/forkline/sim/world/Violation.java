package dev.forkline.sim.world;

/** A broken promise. It ends its seed. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  public Violation(String rule, Object subject) {
    super(rule + ": " + subject);
  }

  /** Throws unless {@code holds}. */
  public static void require(boolean holds, String rule, Object subject) {
    if (!holds) {
      throw new Violation(rule, subject);
    }
  }
}
