package dev.forkline.core.port;

import dev.forkline.core.state.Priority;
import dev.forkline.core.state.Submission;
import org.jspecify.annotations.Nullable;

/** Decides whether the node can take another workflow. */
public interface Admission {
  /** Why a new workflow must be refused for now, or null. If null, the workflow is counted in. */
  @Nullable String refusal(String namespace, Priority priority);

  /** What a speculative workflow may do beyond its sure reads. */
  enum Luxury {
    NONE,
    HEDGES,
    GUESSES
  }

  /** Asked before each plan. */
  default Luxury luxury(Submission workflow) {
    return Luxury.GUESSES;
  }
}
