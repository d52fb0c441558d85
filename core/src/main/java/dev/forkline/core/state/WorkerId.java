package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import org.jspecify.annotations.Nullable;

/**
 * One life of a worker. A restarted worker keeps its name and takes a new incarnation.
 *
 * @param token the name of its token; null for the cluster's. Only this is proved, so it is what
 *     keeps the holder of one token from taking the place of another's worker.
 */
public record WorkerId(
    String name, String incarnation, @Since(Formats.FOURTH) @Nullable String token) {
  public WorkerId(String name, String incarnation) {
    this(name, incarnation, null);
  }

  /** Null for one of the cluster's own workers. */
  public @Nullable PoolId pool() {
    return PoolId.ofToken(token);
  }
}
