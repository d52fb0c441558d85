package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a workflow knows of its lock. One that has won it holds it until its own end is committed.
 *
 * @param skippedFor the holder on whose account it has completed with no steps
 * @param wonAfter the id of the cluster's {@link Restore} when it won
 * @param passedTo the later winner for which it is cancelled, after a lost majority
 */
@Since(Formats.SIXTH)
public record LockStanding(
    String key,
    @Nullable Long wonAt,
    @Nullable String skippedFor,
    @Nullable String wonAfter,
    @Nullable String passedTo) {
  public LockStanding(String key, @Nullable Long wonAt, @Nullable String skippedFor) {
    this(key, wonAt, skippedFor, null, null);
  }

  public LockStanding passingTo(String successor) {
    return new LockStanding(key, wonAt, skippedFor, wonAfter, successor);
  }
}
