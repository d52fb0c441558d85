package dev.forkline.core.state;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** A read whose reply is only ever a guess at its step's output. */
@Since(Formats.SIXTH)
public enum Glimpse {
  /** The step's own call, made before a barrier that the real one must follow. */
  SCOUT,
  /** The cheaper call that the step names. */
  HINT
}
