package dev.forkline.worker.http;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A body could not be decoded whole. The message is for the user. */
public final class UndecodedException extends IOException {
  private static final long serialVersionUID = 1;

  private final byte @Nullable [] start;

  UndecodedException(String message, byte @Nullable [] start) {
    super(message);
    this.start = start;
  }

  /**
   * As far as it was decoded, which may still show what it is. It may end inside a secret. Null if
   * the body may be sound, and cannot be looked into.
   */
  public byte @Nullable [] start() {
    return start;
  }
}
