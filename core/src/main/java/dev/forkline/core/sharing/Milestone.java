package dev.forkline.core.sharing;

/**
 * A point in the history of one coordinator.
 *
 * @param life tells its process from every other
 * @param number rises within that life
 */
public record Milestone(long life, long number) {
  /** Whether this is {@code other}, or a later point of the same process. */
  boolean hasReached(Milestone other) {
    return life == other.life && number >= other.number;
  }
}
