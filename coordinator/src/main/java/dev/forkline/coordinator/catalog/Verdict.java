package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;

/** What became of a command. */
public sealed interface Verdict {
  /** The catalog is as the command asked, from {@code revision} on. */
  record Accepted(long revision, boolean created) implements Verdict {}

  /** Nothing changed. */
  record Refused(Cause cause, String message) implements Verdict {
    /** For a try that would be accepted now, of a command that was refused before. */
    public static Refused before() {
      return new Refused(
          Cause.CONFLICT,
          "Another try of this request was refused. To ask anew, give it a new Forkline-Request id.");
    }
  }

  /** Why a command was refused. */
  enum Cause {
    NOT_FOUND,
    CONFLICT,
    /** The sender checked it against definitions that have changed since. It should check again. */
    STALE,
    /** The cluster cannot take it now. */
    UNAVAILABLE,
    /** It would undo what an admin of the cluster has set. */
    @Since(Formats.SECOND)
    FORBIDDEN,
    /** It asks for a value that this cluster cannot have. */
    @Since(Formats.SIXTH)
    INVALID
  }
}
